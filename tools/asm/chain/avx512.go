package main

import (
	. "github.com/mmcloughlin/avo/build"   //nolint:staticcheck // avo is designed for dot imports.
	. "github.com/mmcloughlin/avo/operand" //nolint:staticcheck // As above.
	"github.com/mmcloughlin/avo/reg"

	"cirrus.example/cirrus/tools/asm/internal/emit"
)

const (
	// A vector of a group fills quarterCount 512-bit registers.
	quarterCount = 4
	// A number has the nodes location, log scale and missing.
	nodeCount = 3
)

type groupRegisters = [quarterCount]reg.VecVirtual

func mapQuarters(emitQuarter func(quarter int) reg.VecVirtual) (registers groupRegisters) {
	for quarter := range registers {
		registers[quarter] = emitQuarter(quarter)
	}
	return registers
}

func emitSumNodes() {
	TEXT(
		"sumNodesAVX512",
		NOSPLIT,
		"func(outputs *[3][64]int32, features [][64]int32, firstTerms [][2]int32, sharedTerms [][4]int32, intercepts *[3]int32)",
	)
	Pragma("noescape")
	features := Load(Param("features").Base(), GP64())
	intercepts := Load(Param("intercepts"), GP64())
	var sums [nodeCount]groupRegisters
	for node := range sums {
		sums[node] = mapQuarters(func(int) reg.VecVirtual {
			return emit.BroadcastZMM(Mem{Base: intercepts, Disp: 4 * node})
		})
	}
	addressPairs := func(term Mem) Mem {
		pairs := GP64()
		MOVL(term, pairs.As32())
		SHLQ(Imm(vectorShift), pairs)
		ADDQ(features, pairs)
		return Mem{Base: pairs}
	}
	emitTermLoop := func(parameter string, termsPerPass, termSize int, emitTerm func(index int, term Mem)) {
		terms, termCount := Load(Param(parameter).Base(), GP64()), Load(Param(parameter).Len(), GP64())
		JMP(LabelRef(parameter + "_next"))
		Label(parameter + "_loop")
		for index := range termsPerPass {
			emitTerm(index, Mem{Base: terms, Disp: index * termSize})
		}
		ADDQ(Imm(uint64(termsPerPass*termSize)), terms)
		Label(parameter + "_next")
		SUBQ(Imm(uint64(termsPerPass)), termCount)
		JGE(LabelRef(parameter + "_loop"))
	}
	firstSums := [2]groupRegisters{sums[0], mapQuarters(func(int) reg.VecVirtual { return emit.NewZeroZMM() })}
	emitTermLoop("firstTerms", len(firstSums), 8, func(index int, term Mem) {
		pairs, weights := addressPairs(term), emit.BroadcastZMM(term.Offset(4))
		for quarter, sum := range firstSums[index] {
			VPDPWSSD(pairs.Offset(quarter*emit.ZMMSize), weights, sum)
		}
	})
	for quarter, sum := range sums[0] {
		VPADDD(firstSums[1][quarter], sum, sum)
	}
	emitTermLoop("sharedTerms", 1, 4+4*nodeCount, func(_ int, term Mem) {
		address := addressPairs(term)
		pairs := mapQuarters(func(quarter int) reg.VecVirtual {
			return emit.LoadZMM(address.Offset(quarter * emit.ZMMSize))
		})
		for node := range sums {
			weights := emit.BroadcastZMM(term.Offset(4 + 4*node))
			for quarter, sum := range sums[node] {
				VPDPWSSD(pairs[quarter], weights, sum)
			}
		}
	})
	outputs := Load(Param("outputs"), GP64())
	for node := range sums {
		for quarter, sum := range sums[node] {
			VMOVDQU64(sum, Mem{Base: outputs, Disp: node<<vectorShift + quarter*emit.ZMMSize})
		}
	}
	emitReturn()
}

func emitDrawCodes(transposition Mem) {
	TEXT(
		"drawCodesAVX512",
		NOSPLIT,
		"func(codes *[64]byte, outputs *[3][64]int32, noise, missingNoise *[64]int16, tree *[256]int32, missingCode int32)",
	)
	Pragma("noescape")
	outputs := Mem{Base: Load(Param("outputs"), GP64())}
	levels := searchTree(computePositions(outputs), Mem{Base: Load(Param("tree"), GP64())})
	missingNoise := Mem{Base: Load(Param("missingNoise"), GP64())}
	missingCode := emit.BroadcastZMM(Load(Param("missingCode"), GP32()))
	codeMask := emit.BroadcastConstantZMM(1<<codeBits - 1)
	codes := mapQuarters(func(quarter int) reg.VecVirtual {
		score, noise, isObserved, code := ZMM(), ZMM(), K(), emit.LoadZMM(missingCode)
		VPSRAD(Imm(noiseShift), outputs.Offset(2<<vectorShift+quarter*emit.ZMMSize), score)
		VPMOVSXWD(missingNoise.Offset(quarter*emit.ZMMSize/2), noise)
		VPADDD(noise, score, score)
		VPSLLD(Imm(codeBits), score, score)
		VPMOVD2M(score, isObserved)
		VPANDD(codeMask, levels[quarter], isObserved, code)
		return code
	})
	VPACKUSDW(codes[1], codes[0], codes[0])
	VPACKUSDW(codes[3], codes[2], codes[2])
	VPACKUSWB(codes[2], codes[0], codes[0])
	VPERMB(codes[0], emit.LoadZMM(transposition), codes[0])
	VMOVDQU64(codes[0], Mem{Base: Load(Param("codes"), GP64())})
	emitReturn()
}

// computePositions follows drawNumbersPortable.
func computePositions(outputs Mem) groupRegisters {
	noises := Mem{Base: Load(Param("noise"), GP64())}
	minScale, maxScale := emit.BroadcastConstantZMM(minScaleOutput), emit.BroadcastConstantZMM(maxScaleOutput)
	one, fractionMask := emit.BroadcastConstantZMM(1<<outputBits), emit.BroadcastConstantZMM(1<<outputBits-1)
	correction, zero := emit.BroadcastConstantZMM(mantissaCorrection), emit.NewZeroZMM()
	center := emit.BroadcastConstantZMM(cellCount << cellBits / 2)
	lastPosition := emit.BroadcastConstantZMM(cellCount<<cellBits - 1)
	return mapQuarters(func(quarter int) reg.VecVirtual {
		logScale, fraction, value, other := ZMM(), ZMM(), ZMM(), ZMM()
		VPMAXSD(outputs.Offset(1<<vectorShift+quarter*emit.ZMMSize), minScale, logScale)
		VPMINSD(maxScale, logScale, logScale)
		VPANDD(fractionMask, logScale, fraction)
		VPSUBD(fraction, one, value)
		for _, factor := range []reg.Register{fraction, correction} {
			VPMULLD(factor, value, value)
			VPSRAD(Imm(outputBits), value, value)
		}
		VPADDD(one, fraction, fraction)
		VPSUBD(value, fraction, value)
		VPSRAD(Imm(outputBits), logScale, logScale)
		VPSUBD(logScale, zero, logScale)
		VPSRLVD(logScale, value, value)
		VPMOVSXWD(noises.Offset(quarter*emit.ZMMSize/2), other)
		VPMULLD(other, value, value)
		VPSRAD(Imm(outputBits-noiseShift), value, value)
		VPADDD(outputs.Offset(quarter*emit.ZMMSize), center, other)
		VPADDD(other, value, value)
		VPMAXSD(zero, value, value)
		VPMINSD(lastPosition, value, value)
		return value
	})
}

// searchTree returns 256 plus each position's level. The children of node i are 2i and 2i+1.
func searchTree(positions groupRegisters, tree Mem) groupRegisters {
	const nodesPerRegister, nodeSize = 16, 4
	nodes := mapQuarters(func(int) reg.VecVirtual { return emit.BroadcastConstantZMM(1) })
	// lookUpNodes returns the entries of nodes among the count from first on.
	var lookUpNodes func(first, count int) groupRegisters
	lookUpNodes = func(first, count int) groupRegisters {
		if count > 2*nodesPerRegister {
			lower, upper := lookUpNodes(first, count/2), lookUpNodes(first+count/2, count/2)
			bit := emit.BroadcastConstantZMM(int32(count / 2))
			return mapQuarters(func(quarter int) reg.VecVirtual {
				isUpper := K()
				VPTESTMD(bit, nodes[quarter], isUpper)
				VMOVDQA32(upper[quarter], isUpper, lower[quarter])
				return lower[quarter]
			})
		}
		table := emit.LoadZMM(tree.Offset(first / nodesPerRegister * emit.ZMMSize))
		if count <= nodesPerRegister {
			return mapQuarters(func(quarter int) reg.VecVirtual {
				entries := ZMM()
				VPERMD(table, nodes[quarter], entries)
				return entries
			})
		}
		upperTable := emit.LoadZMM(tree.Offset(first*nodeSize + emit.ZMMSize))
		return mapQuarters(func(quarter int) reg.VecVirtual {
			entries := emit.LoadZMM(nodes[quarter])
			VPERMI2D(upperTable, table, entries)
			return entries
		})
	}
	for count := 1; count < 1<<codeBits; count *= 2 {
		for quarter, entries := range lookUpNodes(count, count) {
			// The sign of the difference becomes the lowest bit of the next node.
			VPSUBD(positions[quarter], entries, entries)
			VPSHLDD(Imm(1), entries, nodes[quarter], nodes[quarter])
		}
	}
	return nodes
}

func emitLookUpPairs(transposition Mem) {
	TEXT("lookUpPairsAVX512", NOSPLIT, "func(features *[64]int32, codes *[64]byte, tables [][2][2][256]byte)")
	Pragma("noescape")
	features := Load(Param("features"), GP64())
	tables, pairCount := Load(Param("tables").Base(), GP64()), Load(Param("tables").Len(), GP64())
	transposed := emit.LoadZMM(transposition)
	VPERMB(Mem{Base: Load(Param("codes"), GP64())}, transposed, transposed)
	codes := emit.NewCodes(transposed)
	JMP(LabelRef("next"))
	Label("pairs")
	emit.StorePairs(codes, codes, Mem{Base: tables}, Mem{Base: features})
	ADDQ(U32(2*emit.WordTableSize), tables)
	ADDQ(U32(1<<vectorShift), features)
	Label("next")
	DECQ(pairCount)
	JGE(LabelRef("pairs"))
	emitReturn()
}
