// Command linalg generates the assembly kernels of internal/numeric/linalg.
package main

import "github.com/mmcloughlin/avo/build"

//go:generate go run . -out ../../../internal/numeric/linalg/kernels_amd64.s -stubs ../../../internal/numeric/linalg/kernels_amd64.go -pkg linalg

func main() {
	build.ConstraintExpr("!purego")
	generateProductKernels()
	generateVectorKernels()
	build.Generate()
}
