package sensorfile

const (
	// maxClusterGapHours is the longest gap inside a cluster of hours.
	maxClusterGapHours = 2 * hoursPerDay
	// A cluster of at least minNearClusterHours within maxNearDistanceHours of the others has no wrong date.
	minNearClusterHours, maxNearDistanceHours = 6, 2 * hoursPerWeek
	// minFarDistanceHours is the distance from all other readings at which less than a day of
	// readings has a wrong date. It is below a year, so that it catches a mistyped year.
	minFarDistanceHours = 180 * hoursPerDay
)

// hourCluster is a run of hours without a long gap.
type hourCluster struct {
	firstHour, lastHour            int64
	hourCount, firstLine, lastLine int
}

func (c *hourCluster) addCluster(other hourCluster) {
	if c.hourCount > 0 {
		other = hourCluster{min(c.firstHour, other.firstHour), max(c.lastHour, other.lastHour),
			c.hourCount + other.hourCount, min(c.firstLine, other.firstLine), max(c.lastLine, other.lastLine)}
	}
	*c = other
}

// findPlausibleRange returns the range of the ascending hours without small clusters before or after the main ones
// whose lines stand between lines of the main ones, or that are very far away. Rows that follow an outage are in
// order, and stay. This only trims the ends of a series, and changes no count.
func (s *stopRows) findPlausibleRange(hours []int64) (firstHour, lastHour int64) {
	var clusters []hourCluster
	maxHourCount, ascendingCount := 0, 0
	for index, hour := range hours {
		if index == 0 || hour-hours[index-1] > maxClusterGapHours {
			clusters = append(clusters, hourCluster{})
		}
		cluster, total := &clusters[len(clusters)-1], s.hours[hour]
		cluster.addCluster(hourCluster{hour, hour, 1, total.firstLine, total.lastLine})
		maxHourCount = max(maxHourCount, cluster.hourCount)
		if index > 0 && total.firstLine > s.hours[hours[index-1]].firstLine {
			ascendingCount++
		}
	}
	isSorted := 4*min(ascendingCount, len(hours)-1-ascendingCount) <= max(len(hours), hoursPerDay)
	var main, kept hourCluster
	for _, cluster := range clusters {
		if cluster.hourCount >= hoursPerWeek || 2*cluster.hourCount >= maxHourCount {
			main.addCluster(cluster)
		}
	}
	for _, cluster := range clusters {
		distance := max(cluster.firstHour-main.lastHour, main.firstHour-cluster.lastHour)
		// Dates that are sorted as text put the days after a weekend between the others.
		isNear := distance <= maxNearDistanceHours && cluster.hourCount >= minNearClusterHours
		isOutOfOrder := cluster.firstLine > main.firstLine && cluster.lastLine < main.lastLine && !isNear && isSorted
		isFar := distance >= minFarDistanceHours && cluster.hourCount < hoursPerDay
		if distance <= 0 || !isOutOfOrder && !isFar {
			kept.addCluster(cluster)
		}
	}
	return kept.firstHour, kept.lastHour
}
