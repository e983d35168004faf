package scenario

import "testing"

func TestSmallSampleCapsTheAgeOfPastCopies(t *testing.T) {
	s := &Scenario{Rounds: RoundSettings{SampleSize: 100}, Fleet: FleetSettings{UnitCount: 20_000, Copies: copiesSteady}}
	if err := s.validateCopies(); err != nil || s.countPastCopies() != maxPastCopyCount {
		t.Errorf("scenario has %d past copies and the error %v, expected %d and none", s.countPastCopies(), err, maxPastCopyCount)
	}
}

func TestSteadyFleetDownloadsTheDocumentedSizes(t *testing.T) {
	for encodingName, minSize := range map[string]float64{"1bit": 33_300, "1bit/8": 22_000} {
		s := &Scenario{Model: ModelSettings{ParameterCount: 200_000, EncodingName: encodingName}, Fleet: FleetSettings{Copies: copiesSteady}}
		meanSize, probability := 0.0, 0.1
		for _, size := range s.listDownloadSizes() {
			meanSize += probability * float64(size)
			probability *= 0.9
		}
		if meanSize < minSize || meanSize > minSize+1200 {
			t.Errorf("mean patch of 200,000 parameters with %s has %.0f bytes, expected %.0f to %.0f", encodingName, meanSize, minSize, minSize+1200)
		}
	}
}
