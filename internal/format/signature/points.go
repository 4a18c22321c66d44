package signature

import (
	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// affinePoint holds y + x, y - x and 2dxy, with which an addition takes seven multiplications instead of nine.
type affinePoint struct{ sum, difference, product field.Element }

// getDoubledD returns twice the curve's constant d = -121665/121666.
func getDoubledD() *field.Element {
	d := new(field.Element).Mult32(new(field.Element).One(), 121666)
	return d.Invert(d).Mult32(d, 2*121665).Negate(d)
}

var doubledDElement = getDoubledD()

func newPortableVerifier() *verifier[affinePoint] {
	return newVerifier(convertToAffine, sumTermsPortable)
}

// normalizePoints returns the affine coordinates of points, with one inversion for all.
func normalizePoints(points []*edwards25519.Point) (xs, ys []field.Element) {
	xs, ys = make([]field.Element, len(points)), make([]field.Element, len(points))
	zs := make([]field.Element, len(points))
	// prefixes[index] is the product of the earlier elements of zs, none of which is zero for a point on the curve.
	prefixes := make([]field.Element, len(points))
	product := new(field.Element).One()
	for index, point := range points {
		x, y, z, _ := point.ExtendedCoordinates()
		xs[index], ys[index], zs[index], prefixes[index] = *x, *y, *z, *product
		product.Multiply(product, z)
	}
	product.Invert(product)
	var inverse field.Element
	for index := len(points) - 1; index >= 0; index-- {
		inverse.Multiply(product, &prefixes[index])
		product.Multiply(product, &zs[index])
		xs[index].Multiply(&xs[index], &inverse)
		ys[index].Multiply(&ys[index], &inverse)
	}
	return xs, ys
}

func convertToAffine(points []*edwards25519.Point) []affinePoint {
	xs, ys := normalizePoints(points)
	converted := make([]affinePoint, len(points))
	for index := range converted {
		point, x, y := &converted[index], &xs[index], &ys[index]
		point.sum.Add(y, x)
		point.difference.Subtract(y, x)
		point.product.Multiply(x, y).Multiply(&point.product, doubledDElement)
	}
	return converted
}

// sumTermsPortable uses the formula of Hisil, Wong, Carter and Dawson for a = -1, which holds for every pair of points.
// It fails unless the sum is on the curve.
func sumTermsPortable(terms [termCount]term[affinePoint]) (*edwards25519.Point, error) {
	// The tables of a large alliance do not fit into the processor's cache, and these loads overlap.
	var points [termCount]affinePoint
	for index, value := range terms {
		points[index] = *value.point
	}
	var x, y, z, t, a, b, c, d, e, f, g, h field.Element
	y.One()
	z.One()
	for index := range points {
		point := &points[index]
		sum, difference, lower, upper := &point.sum, &point.difference, &f, &g
		if terms[index].signMask != 0 {
			sum, difference, lower, upper = difference, sum, upper, lower
		}
		a.Multiply(a.Subtract(&y, &x), difference)
		b.Multiply(b.Add(&y, &x), sum)
		c.Multiply(&t, &point.product)
		d.Add(&z, &z)
		e.Subtract(&b, &a)
		h.Add(&b, &a)
		lower.Subtract(&d, &c)
		upper.Add(&d, &c)
		x.Multiply(&e, &f)
		y.Multiply(&g, &h)
		z.Multiply(&f, &g)
		t.Multiply(&e, &h)
	}
	return new(edwards25519.Point).SetExtendedCoordinates(&x, &y, &z, &t)
}
