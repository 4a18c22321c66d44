package main

import (
	. "github.com/mmcloughlin/avo/build"   //nolint:staticcheck // avo is designed for dot imports.
	. "github.com/mmcloughlin/avo/operand" //nolint:staticcheck // As above.
	"github.com/mmcloughlin/avo/reg"
)

// The kernel of this file needs only BMI2 and ADX. An element is any number of four 64-bit words.

const (
	wordCount   = 4
	elementSize = 8 * wordCount
	// wrapFactor is 2^256 modulo the prime.
	wrapFactor = 2 * foldFactor
)

// element emits the computation of its address, so that no register holds one for long.
type element func() Mem

type words [wordCount]reg.GPVirtual

func loadWords(source element) (loaded words) {
	address := source()
	for index := range loaded {
		loaded[index] = GP64()
		MOVQ(address.Offset(8*index), loaded[index])
	}
	return loaded
}

func storeWords(value words, target element) {
	address := target()
	for index := range value {
		MOVQ(value[index], address.Offset(8*index))
	}
}

// loadWrap returns wrapFactor if the carry flag is set, and otherwise zero.
func loadWrap() reg.GPVirtual {
	wrap := GP64()
	MOVQ(U32(0), wrap)
	SBBQ(U8(0), wrap)
	ANDQ(U8(wrapFactor), wrap)
	return wrap
}

// foldWord adds or subtracts a small word. After a second overflow, the lowest word is too far from its limit for a third.
func foldWord(value words, word reg.GPVirtual, first, next func(Op, Op)) {
	first(word, value[0])
	for _, upper := range value[1:] {
		next(U8(0), upper)
	}
	first(loadWrap(), value[0])
}

// combineElements computes a + b with ADDQ and ADCQ, or a - b with SUBQ and SBBQ.
func combineElements(output, a, b element, first, next func(Op, Op)) {
	value, operand := loadWords(a), b()
	first(operand, value[0])
	for index := 1; index < wordCount; index++ {
		next(operand.Offset(8*index), value[index])
	}
	foldWord(value, loadWrap(), first, next)
	storeWords(value, output)
}

// addRow adds RDX times factors to sum, and returns the word above it.
func addRow(sum []reg.GPVirtual, getFactor func(index int) Op) reg.GPVirtual {
	top := GP64()
	XORQ(top, top)
	sum = append(sum[:wordCount:wordCount], top)
	for index := range wordCount {
		low, high := GP64(), GP64()
		MULXQ(getFactor(index), low, high)
		ADCXQ(low, sum[index])
		ADOXQ(high, sum[index+1])
	}
	ADCQ(U8(0), top)
	return top
}

func multiplyWords(output, a, b element) {
	factors := b()
	getFactor := func(index int) Op { return factors.Offset(8 * index) }
	product := []reg.GPVirtual{GP64(), GP64()}
	MOVQ(a(), reg.RDX)
	MULXQ(factors, product[0], product[1])
	for index, add := 1, ADDQ; index < wordCount; index, add = index+1, ADCQ {
		low := GP64()
		product = append(product, GP64())
		MULXQ(getFactor(index), low, product[index+1])
		add(low, product[index])
	}
	ADCQ(U8(0), product[wordCount])
	for row := 1; row < wordCount; row++ {
		MOVQ(a().Offset(8*row), reg.RDX)
		product = append(product, addRow(product[row:], getFactor))
	}
	MOVQ(U32(wrapFactor), reg.RDX)
	top := addRow(product, func(index int) Op { return product[wordCount+index] })
	IMUL3Q(U8(wrapFactor), top, top)
	foldWord(words(product), top, ADDQ, ADCQ)
	storeWords(words(product), output)
}

func emitAddAffinePoint() {
	TEXT("addAffinePoint", NOSPLIT, "func(sum *[4][4]uint64, point *[3][4]uint64, signMask uint64)")
	Pragma("noescape")
	Doc("addAffinePoint is one step of sumTermsPortable. sum holds X, Y, Z and T.")
	selectField := func(parameter string, index int) element {
		return func() Mem { return Mem{Base: Load(Param(parameter), GP64()), Disp: index * elementSize} }
	}
	// The negation exchanges the two elements of a pair.
	selectBySign := func(pair element, isFirst bool) element {
		return func() Mem {
			address, offset := GP64(), GP64()
			LEAQ(pair(), address)
			Load(Param("signMask"), offset)
			if !isFirst {
				NOTQ(offset)
			}
			ANDQ(U8(elementSize), offset)
			ADDQ(offset, address)
			return Mem{Base: address}
		}
	}
	locals := AllocLocal(8 * elementSize)
	selectLocal := func(index int) element { return func() Mem { return locals.Offset(index * elementSize) } }
	a, b, c, d := selectLocal(0), selectLocal(1), selectLocal(2), selectLocal(3)
	e, f, g, h := selectLocal(4), selectLocal(5), selectLocal(6), selectLocal(7)
	x, y, z, t := selectField("sum", 0), selectField("sum", 1), selectField("sum", 2), selectField("sum", 3)
	combineElements(a, y, x, SUBQ, SBBQ)
	combineElements(b, y, x, ADDQ, ADCQ)
	combineElements(d, z, z, ADDQ, ADCQ)
	multiplyWords(a, a, selectBySign(selectField("point", 0), false))
	multiplyWords(b, b, selectBySign(selectField("point", 0), true))
	multiplyWords(c, t, selectField("point", 2))
	combineElements(e, b, a, SUBQ, SBBQ)
	combineElements(h, b, a, ADDQ, ADCQ)
	combineElements(selectBySign(f, true), d, c, SUBQ, SBBQ)
	combineElements(selectBySign(f, false), d, c, ADDQ, ADCQ)
	multiplyWords(t, e, h)
	multiplyWords(x, e, f)
	multiplyWords(y, g, h)
	multiplyWords(z, f, g)
	RET()
}

func emitPrefetchAffinePoint() {
	TEXT("prefetchAffinePoint", NOSPLIT, "func(point *[3][4]uint64)")
	Pragma("noescape")
	Doc("prefetchAffinePoint starts to load point into the processor's cache.")
	point := Load(Param("point"), GP64())
	PREFETCHT0(Mem{Base: point})
	PREFETCHT0(Mem{Base: point, Disp: 3*elementSize - 1})
	RET()
}
