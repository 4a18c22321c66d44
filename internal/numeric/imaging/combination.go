package imaging

const (
	// CombinationCount images are combined together, each from up to MaxTermCount terms.
	CombinationCount, MaxTermCount = 24, 128
	// CombinationUnit is the integer value of one gray level.
	CombinationUnit = basisScale
	// stripWidth pixels of two terms fill a cache line.
	stripWidth = 16
)

// Combiner computes linear combinations of images in 16-bit integers, of which a processor multiplies twice as
// many at once as of floats. No sum may exceed 2^24. Load must precede Combine.
type Combiner struct {
	// Factors[i][term] belongs to Images[i].
	Factors [CombinationCount][MaxTermCount]int16
	Images  [CombinationCount][Size]byte

	mean      [Size]int32
	pairCount int
	// terms[strip*pairCount+pair] holds some pixels of two terms.
	terms [Size / stripWidth * MaxTermCount / 2][stripWidth][2]int16
}

// Load sets the mean, and the terms, which are concatenated images whose pixels exceed their values by offset.
func (c *Combiner) Load(mean, terms []byte, offset int16) {
	for pixel, value := range mean[:Size] {
		c.mean[pixel] = CombinationUnit * int32(value)
	}
	termCount := len(terms) / Size
	c.pairCount = max((termCount+1)/2, 1)
	clear(c.terms[:Size/stripWidth*c.pairCount])
	for term := range termCount {
		for strip := range Size / stripWidth {
			pairs := &c.terms[strip*c.pairCount+term/2]
			for lane, value := range (*[stripWidth]byte)(terms[term*Size+strip*stripWidth:]) {
				pairs[lane][term&1] = int16(value) - offset
			}
		}
	}
}

// Combine sets the first imageCount Images, and perhaps more, to the mean plus the terms times their Factors
// over CombinationUnit. It rounds half to even, and clamps. The result is the same on every processor.
func (c *Combiner) Combine(imageCount int) {
	if !c.combineVector(imageCount) {
		c.combinePortable(imageCount)
	}
}

func (c *Combiner) combinePortable(imageCount int) {
	for index := range imageCount {
		for strip := range Size / stripWidth {
			sums := [stripWidth]int32(c.mean[strip*stripWidth:])
			for pair := range c.pairCount {
				even, odd := int32(c.Factors[index][2*pair]), int32(c.Factors[index][2*pair+1])
				for lane, values := range &c.terms[strip*c.pairCount+pair] {
					sums[lane] += even*int32(values[0]) + odd*int32(values[1])
				}
			}
			for lane, sum := range sums {
				c.Images[index][strip*stripWidth+lane] = byte(min(max(removeScale(sum), 0), 255))
			}
		}
	}
}
