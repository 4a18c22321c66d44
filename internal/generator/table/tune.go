package table

func tune(_ string, v float64) float64  { return v }
func tuneList(_ string, v ...int) []int { return v }
