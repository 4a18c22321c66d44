package scan

import (
	"fmt"
	"os"
	"strconv"

	"cirrus.example/cirrus/internal/linalg"
)

func knob(name string, value float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv("SV_"+name), 64); err == nil {
		return v
	}
	return value
}

func debugScales(c cluster, s linalg.Matrix) {
	if knob("DEBUG", 0) == 0 || c[0][0].label != 0 {
		return
	}
	line := fmt.Sprint(len(c), s.RowCount, int(linalg.Dot(s.Data, s.Data)), ": ")
	for _, r := range c.splitByPublisher(s)[:min(len(c), 16)] {
		line += fmt.Sprintf("%d/%.2f ", r.RowCount, r.Data[0])
	}
	fmt.Fprintln(os.Stderr, line)
}
