package suspect

import "slices"

// Scores compares one update with the others of its round. Each score is from -1 to 1, except
// that Dominance can reach -2.
//
// Similarity and Dominance are reduced by what the majority shares, because all honest updates are
// alike while a model is far from converged. They also shrink with the norm of a small update,
// because nearly empty stops have alike updates that move the model little.
type Scores struct {
	// Agreement is the median of the cosines with other updates. Unlike the cosine with the sum, it
	// follows the majority of units even if a minority dominates the sum.
	Agreement float64
	// Similarity is the cosine with the similarityRank-th closest update, less a positive Agreement.
	// It is high for units that submit one shared vector.
	Similarity float64
	// Dominance is the cosine with the sum of the other updates, less the round's median of that
	// cosine if it is positive. Honest updates nearly cancel, so it is high for units that move the
	// model together, even if each of them adds noise.
	Dominance float64
}

// computeScores returns the scores of sketches, which it first sorts into a random order. Agreement
// and Similarity use the first maxReferenceCount of them.
func computeScores(sketches []*Sketch) []Scores {
	slices.SortFunc(sketches, func(a, b *Sketch) int { return a.rank.Compare(b.rank) })
	references := sketches[:min(len(sketches), maxReferenceCount)]
	sumCosines, norms := computeSumCosines(sketches), make([]float32, len(sketches))
	for index, sketch := range sketches {
		norms[index] = sketch.norm
	}
	slices.Sort(norms)
	upperQuartileNorm, medianSumCosine := norms[len(norms)*3/4], slices.Sorted(slices.Values(sumCosines))[len(sketches)/2]
	scores := make([]Scores, len(sketches))
	cosines := make([]float32, 0, len(references))
	for index, sketch := range sketches {
		cosines = cosines[:0]
		for _, reference := range references {
			if reference != sketch {
				cosines = append(cosines, computeInnerProduct(sketch.direction, reference.direction))
			}
		}
		slices.Sort(cosines)
		agreement, weight := sketch.estimateCosine(cosines[len(cosines)/2]), min(1, sketch.norm/upperQuartileNorm)
		scores[index] = Scores{
			Agreement:  float64(agreement),
			Similarity: float64(weight * (sketch.estimateCosine(cosines[len(cosines)-similarityRank]) - max(0, agreement))),
			Dominance:  float64(weight * (sumCosines[index] - max(0, medianSumCosine))),
		}
	}
	return scores
}

// computeSumCosines returns the cosine of each sketch with the sum of the others, or zero if that
// sum is zero.
func computeSumCosines(sketches []*Sketch) []float32 {
	sum, others := make([]float32, len(sketches[0].direction)), make([]float32, len(sketches[0].direction))
	for _, sketch := range sketches {
		for index, value := range sketch.direction {
			sum[index] += sketch.norm * value
		}
	}
	cosines := make([]float32, len(sketches))
	for sketchIndex, sketch := range sketches {
		for index, value := range sketch.direction {
			others[index] = sum[index] - sketch.norm*value
		}
		if norm := computeNorm(others); norm > 0 {
			cosines[sketchIndex] = sketch.estimateCosine(computeInnerProduct(sketch.direction, others) / norm)
		}
	}
	return cosines
}
