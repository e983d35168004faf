package client

// GetBaseModelRound returns the number by which users know the base model of the current round:
// that of the round before it, or 0 for the genesis model.
func (v *View) GetBaseModelRound() uint64 { return max(v.GetRound().Number, 1) - 1 }
