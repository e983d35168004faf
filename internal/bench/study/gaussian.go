package study

import "slices"

// gaussian is a multivariate normal distribution.
type gaussian struct {
	mean      []float64
	precision [][]float64
}

func fitGaussian(samples [][]float64) gaussian {
	size, weight := len(samples[0]), 1/float64(len(samples))
	g := gaussian{mean: make([]float64, size), precision: make([][]float64, size)}
	for _, sample := range samples {
		addScaledVector(g.mean, weight, sample)
	}
	deviations, meanVariance := make([][]float64, len(samples)), 0.0
	for index, sample := range samples {
		deviations[index] = subtractVectors(sample, g.mean)
		meanVariance += weight * computeInnerProduct(deviations[index], deviations[index]) / float64(size)
	}
	for row := range size {
		g.precision[row] = make([]float64, size)
		g.precision[row][row] = covarianceRidge * meanVariance
		for _, deviation := range deviations {
			addScaledVector(g.precision[row], weight*deviation[row], deviation)
		}
	}
	invertMatrix(g.precision)
	return g
}

// invertMatrix inverts a positive definite matrix in place, by Gauss-Jordan elimination.
func invertMatrix(matrix [][]float64) {
	for pivotIndex, pivotRow := range matrix {
		pivot := pivotRow[pivotIndex]
		pivotRow[pivotIndex] = 1
		for column := range pivotRow {
			pivotRow[column] /= pivot
		}
		for rowIndex, row := range matrix {
			if factor := row[pivotIndex]; rowIndex != pivotIndex {
				row[pivotIndex] = 0
				addScaledVector(row, -factor, pivotRow)
			}
		}
	}
}

func (g *gaussian) multiplyPrecision(vector []float64) []float64 {
	product := make([]float64, len(vector))
	for index, row := range g.precision {
		product[index] = computeInnerProduct(row, vector)
	}
	return product
}

// computeGradient returns the gradient of the negative log density at point.
func (g *gaussian) computeGradient(point []float64) []float64 {
	return g.multiplyPrecision(subtractVectors(point, g.mean))
}

// computeInnerProduct ignores the elements of b beyond the length of a.
func computeInnerProduct(a, b []float64) (total float64) {
	for index, value := range b[:len(a)] {
		total += a[index] * value
	}
	return total
}

func addScaledVector(destination []float64, factor float64, source []float64) {
	for index := range destination[:len(source)] {
		destination[index] += factor * source[index]
	}
}

func subtractVectors(a, b []float64) []float64 {
	difference := slices.Clone(a)
	addScaledVector(difference, -1, b)
	return difference
}
