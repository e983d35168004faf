package suspect

const (
	// sketchLength is the number of elements of a sketch, which takes 8 KiB. A cosine between
	// sketches of longer updates has a standard error of about 1/sqrt(sketchLength) = 0.022.
	sketchLength = 2048
	// maxReferenceCount limits the updates with which each update of a round is compared.
	maxReferenceCount = 128
	// minRoundSize is the number of updates below which a round has no meaningful majority.
	minRoundSize = 5
	// similarityRank is the number of other updates that must be close to a coordinated one. Two
	// stops with alike data are not a finding.
	similarityRank = 3
)
