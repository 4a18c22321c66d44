# Late nodes near the capacity

## Problem

On 40 machines, two lost storage nodes of 15 cut the rate by a quarter, and uploads waited a second for permits beside idle processors
([time table](time-table.md#separate-machines-with-lost-nodes)).
