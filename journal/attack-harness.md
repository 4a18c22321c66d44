# One attack harness

## The problem

Four packages each built an alliance: one for tables, one to screen scans, one to pool them, and one to resample their sites. They
had seven subcommands, two calibrations, two lists of scan poisons and three ways to cache a generator or not. A scan
evaluation trained every site again on each run, and scored whole batches where the product scores summaries.

## The design

`bench/attack` has one `Alliance`, on the product's `generator`, `screen`, `panel.Rules` and consensus fit. A kind of table
supplies only its population and its list of attacks. `poison` stays apart, because the screen's own tests import it.
With the commands and the Python drivers of screening, 3,950 lines became 3,500, two new attacks and a command test included.

- Models are cached by population and site, not by the patients' bytes, so a run no longer draws them.
- One run calibrates twice, low for honest batches and high for poison. The Python driver used to make three runs.
- `--storage-nodes` gives a site one window at each node, as in the product.

## Did the figures survive?

With the same models, the old and new programs gave the same count in each of 20 cells on four tables. `attack view` and
`attack pool` wrote the same bytes as their predecessors on BRFSS. Scans use other seeds, and agree within sampling error.

One flaw was then fixed: every trigger of a table had been written into the same six batches, one for each colluder.

## Every documented poison, against 0.3.0

Both screens saw the same batches and references, with `--seed 9000`. Cells are batches rejected, now / by 0.3.0.

TABLES
