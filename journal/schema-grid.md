# The levels of a numeric column

A cell is one byte, so a numeric column has at most 255 levels. The first grid spaced them evenly and rounded each to the digit of the spacing. That gave levels such as 10.03 and 80.2, while laboratories report 10.0 and 80.

The table generator's first two-way error on the sepsis table was 0.077, against the prototype's 0.064. The prototype had been scored on codes. Scoring real rows against their own snapped copy showed where the error came from.

| Grid | Two-way error of snapping alone: sepsis | Adult |
|---|---|---|
| Even, rounded to the spacing's digit | 0.034 | 0.002 |
| Steps of 1, 2 or 5 times a power of ten (106 to 253 levels) | 0.016 | 0.007 |
| Even, moved to the roundest number within half a spacing | 0.012 | 0.004 |

The last is used, but only for spacings below 1. On Adult's dollar amounts it made the levels uneven for no gain, and raised the generator's error from 0.030 to 0.032. By itself the change took the generator on sepsis from 0.077 to 0.060.

One byte still has a cost. Adult's label depends on exact capital gains and losses, and a classifier trained on snapped real rows reaches AUC 0.920, against 0.924.
