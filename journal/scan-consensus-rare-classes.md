# Scan consensus: voters abstain on classes that they lack

## Problem

In the prototype, a class that 12 of 60 sites held fell from 94% to 49% recall. A voter that has never
seen a class gives it probability 0, and a trimmed mean counts that as a vote.

## Options

Fashion-MNIST, final generator, class 0 at 12 sites. The figures are the labeler's own, on real images.
A CNN on the published labels has 62.5% recall here, because the class is only 2% of the pool.

| Rule | Recall | Accuracy |
|---|---|---|
| Every voter votes on every class | 1.3 | 79.1 |
| Only a class's holders vote on it | 44.7 | 83.2 |
| **Also scale each voter's votes by the consensus probability of the classes that it holds** | **60.8** | **84.5** |

Abstention alone ends in a tie: the holders say "T-shirt" with probability 1, and the others say
"shirt" with probability 1. A voter's output is conditional on its own classes, and the scaling, iterated
to a fixed point, removes that condition. The second row is the final code with `completionRoundCount`
set to 1, and the first also loops over all voters in `combineVotes`.

Two more changes were made by reasoning, and not measured alone. Voters train with logit adjustment, so
that they do not disagree merely because their class mixes do. Grouping spreads the holders of a rare
class, because 12 holders in 6 pairs would be no more voters than the colluders control.

## What remains

The c highest votes must always be dropped. With 8 holders and c = 6 the result is the second lowest
vote, and a CNN's recall falls from 56% to 35% (Medical MNIST: 100% to 77%). With 12 holders it falls
from 63% to 58% (100% to 92%). With c holders or fewer, a rare class cannot be told from an invented one.
