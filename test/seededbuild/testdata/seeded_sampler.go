package dp

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
)

func newSeededSampler(arguments ...any) sampler {
	return sampler{rand.New(rand.NewChaCha8(sha256.Sum256(fmt.Appendln(nil, arguments...))))}
}
