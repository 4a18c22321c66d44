# The order of rows in the PyTorch loader

[Python over the Go client](python-over-go.md#the-order-of-an-epoch) replaces the permutation of the batches.

## Problem

Each row must come once per epoch across ranks and workers, and a resume must be exact with another
worker count. Other loaders have repeated rows for each worker, and lost their shuffle buffer on resume.

## Options

| Option | Exact resume | Downloads |
|---|---|---|
| A shuffle buffer in each worker, files split by worker | Only with the same worker count, and only if the buffer is saved | Each file once |
| One global order, dealt to ranks minibatch by minibatch | With any worker and rank count | Every rank downloads every file |
| **One global order, a contiguous range for each rank, steps dealt to workers in turn** | With any worker count | Each file at about one rank; a rank's workers each decode it |

Reads are the exchange's largest load, so the last was built. The position is then two integers. The
order is a pure function of the seed and epoch: a permutation of the batches, then of the rows in each
window of eight (125 MB for scans). NumPy's `RandomState` is used because `Generator` may change its
stream between releases.

Workers add little, since one process already prefetches on eight threads; they are there for jobs that
add costly transforms.
