package scenario

import "testing"

func TestSteadyFleetDownloadsAtLeast333KBPerTwoMillionParameters(t *testing.T) {
	s := &Scenario{Model: ModelSettings{ParameterCount: 200_000, EncodingName: "1bit"}, Fleet: FleetSettings{Copies: copiesSteady}}
	meanSize, probability := 0.0, 0.1
	for _, size := range s.listDownloadSizes() {
		meanSize += probability * float64(size)
		probability *= 0.9
	}
	if meanSize < 33_300 || meanSize > 34_500 {
		t.Errorf("mean patch of 200,000 parameters has %.0f bytes, expected 33,300 to 34,500", meanSize)
	}
}
