package network

import (
	"os"
	"strconv"
)

func tune(name string, d float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv(name), 64); err == nil {
		return v
	}
	return d
}

var (
 minCorrectionInformation = tune("CMIN", 0.0003)
 correctionStateCount = int(tune("CSTATES", 16))
	fineNumberBinCount      = int(tune("FINE", 32))
	coarseNumberBinCount    = int(tune("COARSE", 16))
	associationTrimFraction = tune("TRIM", 0)
	associationRoundCount   = int(tune("ROUNDS", 1))
	minResidualInformation  = tune("RES", 0.02)
	minScoreVariance        = tune("MINVAR", 0.0002)
	scoreRidge              = tune("RIDGE", 0.003)
	maxCompleteMissingShare = tune("TIER", 0.1)
	maxStateCount           = int(tune("STATES", 48))
	particleCount           = int(tune("N", 40000))
 minTableAdvantage = tune("ADV", 0.3)
)
