# Bugs by root cause: the views' figures

## A report was not true

| Entry | Subject |
|---|---|
| [card-understates-new-outcome](card-understates-new-outcome.md) | The card understated a new outcome |
| [evaluate-prefers-noise](evaluate-prefers-noise.md) | `pool evaluate` called a view of noise better than local noise |
| [evaluate-reads-later-outcomes](evaluate-reads-later-outcomes.md) | `pool evaluate` predicted an outcome from the later outcomes |
| [evaluate-scores-steps-after-event](evaluate-scores-steps-after-event.md) | `pool evaluate` scored the steps after a course's event |
| [scan-card-misstates-class-shares](scan-card-misstates-class-shares.md) | `pool show` stated class shares that the scan view did not have |
| [row-bound-card](row-bound-card.md) | The row bound halved an outcome's rate, and readers were not told |

## Time and events in courses

| Entry | Subject |
|---|---|
| [course-continues-after-death](course-continues-after-death.md) | Synthetic patients had measurements after their death |
| [course-length-and-start](course-length-and-start.md) | Small sites had the wrong number of steps, and courses started late |
| [course-loses-irregular-gaps](course-loses-irregular-gaps.md) | Courses lost their long gaps |
| [course-view-loses-late-starts](course-view-loses-late-starts.md) | Courses that start late vanished from generators and the view |
| [event-becomes-final](event-becomes-final.md) | An event after which an eighth of the courses continue became final |
| [course-vote-never-grows](course-vote-never-grows.md) | A vote on courses never got its 400,000 rows |
| [survival-reverses-early-mortality](survival-reverses-early-mortality.md) | A survival table reversed the sign of an early risk |

## All sites erred in one direction, or a fit did not converge

| Entry | Subject |
|---|---|
| [equality-constraints-distort-columns](equality-constraints-distort-columns.md) | Constraints that state a derived column removed half of a test's results |
| [integer-ties-round-up](integer-ties-round-up.md) | An integer range of over 255 values biased small counts upward |
| [interactions-absent-above-documented-size](interactions-absent-above-documented-size.md) | Generators had no interactions at 1.4 times the documented size |
| [noise-inflates-skewed-columns](noise-inflates-skewed-columns.md) | In the README's example, the view's mean troponin was 19 times the real one |
| [scan-view-loses-rare-class](scan-view-loses-rare-class.md) | The scan view lost a rare class that every site held |
| [steps-lost-at-small-sites](steps-lost-at-small-sites.md) | Survival times in a plain table kept 40% of the first year's deaths |
| [unchecked-chain-features](unchecked-chain-features.md) | The chain's sensitivity assumed finite features |
| [attack-benchmark-misses-its-cache](attack-benchmark-misses-its-cache.md) | `cirrus-bench attack` missed its cache at every run |
| [joined-equalities-favor-missing-cells](joined-equalities-favor-missing-cells.md) | Equalities joined by AND made cells missing |
| [quality-report-approves-distorted-columns](quality-report-approves-distorted-columns.md) | The quality report approved generators that distort a column |
| [noise-inflates-one-generators-mean](noise-inflates-one-generators-mean.md) | One generator's mean troponin was ten times the real one |
| [inequalities-favor-missing-cells](inequalities-favor-missing-cells.md) | An inequality constraint raised the share of missing cells |

## The view combined unlike publishers

| Entry | Subject |
|---|---|
| [new-class-labels-healthy-patients](new-class-labels-healthy-patients.md) | A new class labelled healthy patients |
| [new-column-gives-children-adult-values](new-column-gives-children-adult-values.md) | A new column gave children the adults' values |
| [new-outcome-inflates-risk](new-outcome-inflates-risk.md) | A new outcome had twice the real risk |
| [new-value-shrinks-unchanged-value](new-value-shrinks-unchanged-value.md) | A new value shrank a value on which all sites agreed |
| [stratum-gets-adult-label-effects](stratum-gets-adult-label-effects.md) | The view gave children the adults' effects on the label |
| [small-stratum-follows-noise](small-stratum-follows-noise.md) | A stratum of small sites took its privacy noise for its effects |
| [refresh-keeps-weakened-effect](refresh-keeps-weakened-effect.md) | After a refresh, the view kept an effect that had weakened |
| [bound-fails-within-a-stratum](bound-fails-within-a-stratum.md) | The card's bound did not hold within a stratum |
| [new-outcome-gives-children-adult-shares](new-outcome-gives-children-adult-shares.md) | A new outcome gave children the adults' shares |
