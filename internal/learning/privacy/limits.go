package privacy

import "github.com/ciderlane/fedledger/internal/learning/series"

// MinTrainingHours is the number of complete hours with a reading that a unit needs to train.
// An update from fewer would reveal them.
const MinTrainingHours = series.HoursPerWeek
