package repair

import (
	"cmp"
	"math/bits"
	"slices"
)

const revisionBlockSize = 1024

// revisionSet is a sparse bitmap of layout revisions. It takes 16 MB for 110 million consecutive ones.
type revisionSet struct {
	// blocks is ordered by start, and has no empty block.
	blocks []*revisionBlock
	count  int
}

type revisionBlock struct {
	start uint64
	words [revisionBlockSize / 64]uint64
}

// findBlock returns the index that the block of revision has, or would have.
func (s *revisionSet) findBlock(revision uint64) (index int, exists bool) {
	return slices.BinarySearchFunc(s.blocks, revision-revision%revisionBlockSize,
		func(block *revisionBlock, start uint64) int { return cmp.Compare(block.start, start) })
}

func (s *revisionSet) contains(revision uint64) bool {
	index, exists := s.findBlock(revision)
	return exists && s.blocks[index].words[revision%revisionBlockSize/64]&(1<<(revision%64)) != 0
}

// setMembership adds or removes revision.
func (s *revisionSet) setMembership(revision uint64, isMember bool) {
	if s.contains(revision) == isMember {
		return
	}
	index, exists := s.findBlock(revision)
	if !exists {
		s.blocks = slices.Insert(s.blocks, index, &revisionBlock{start: revision - revision%revisionBlockSize})
	}
	block := s.blocks[index]
	block.words[revision%revisionBlockSize/64] ^= 1 << (revision % 64)
	if isMember {
		s.count++
		return
	}
	s.count--
	if *block == (revisionBlock{start: block.start}) {
		s.blocks = slices.Delete(s.blocks, index, index+1)
	}
}

// listPage returns the next revisions after afterRevision that share a block, in order. It is empty if none is left.
func (s *revisionSet) listPage(afterRevision uint64) (revisions []uint64) {
	index, _ := s.findBlock(afterRevision)
	for ; index < len(s.blocks) && len(revisions) == 0; index++ {
		block := s.blocks[index]
		for wordIndex, word := range block.words {
			for ; word != 0; word &= word - 1 {
				if revision := block.start + uint64(64*wordIndex+bits.TrailingZeros64(word)); revision > afterRevision {
					revisions = append(revisions, revision)
				}
			}
		}
	}
	return revisions
}
