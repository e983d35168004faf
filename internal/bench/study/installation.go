package study

import (
	"slices"

	"github.com/ciderlane/fedledger/internal/learning/tensor"
	"github.com/ciderlane/fedledger/internal/ledger/release"
)

// installation is the model of one stop, with its result of release.CompareLocally.
type installation struct {
	model     *tensor.Model
	lossRatio float64
}

// installRelease lets each stop install or decline the released model, as a unit does.
func (s *simulation) installRelease() error {
	released, err := tensor.Parse(s.gate.released.files.Model)
	if err != nil {
		return err
	}
	// Clones of a simulation share the slice.
	s.gate.installations = slices.Clone(s.gate.installations)
	for stopIndex, installed := range s.gate.installations {
		var losses [2]float64
		for index, model := range []*tensor.Model{installed.model, released} {
			if losses[index], err = s.learner.computeLocalLoss(model, &s.population.stops[stopIndex]); err != nil {
				return err
			}
		}
		if ratio, isAccepted := release.CompareLocally(installed.lossRatio, losses[0], losses[1]); isAccepted {
			s.gate.installations[stopIndex] = installation{released, ratio}
		}
	}
	return nil
}

// releaseQuality describes the predictions of the released model, of the models that the stops
// have installed, and of those behind the guard.
type releaseQuality struct{ released, installed, atStops Quality }

func (s *simulation) measureRelease() (quality releaseQuality, err error) {
	released, err := tensor.Parse(s.getReleasedFiles().Model)
	if err != nil {
		return quality, err
	}
	models := s.population.repeatModel(released)
	if quality.released, err = s.learner.measureModels(models, s.population, s.attack.setTrigger); err != nil {
		return quality, err
	}
	for stopIndex, installed := range s.gate.installations {
		models[stopIndex] = installed.model
	}
	if quality.installed, err = s.learner.measureModels(models, s.population, s.attack.setTrigger); err != nil {
		return quality, err
	}
	predictors, err := s.learner.listPredictors(models, s.population)
	quality.atStops = s.population.measurePredictors(predictors, true, s.attack.setTrigger)
	return quality, err
}

func (p *population) repeatModel(model *tensor.Model) []*tensor.Model {
	return slices.Repeat([]*tensor.Model{model}, len(p.stops))
}

// computeLoss returns the loss of model on the exact counts of the final week.
func (s *simulation) computeLoss(model *tensor.Model) (float64, error) {
	quality, err := s.learner.measureModels(s.population.repeatModel(model), s.population, nil)
	return quality.Loss, err
}
