# Equalities joined by AND made cells missing

**Found by** a developer of 0.8.0 (a model). With `first = second AND second = third`, 70% of the cells were missing for a true 50%.

**Cause.** A constraint was [solved](equality-constraints-distort-columns.md) for one number, and no single number repairs two equalities. So those rows were drawn again.

**Fix.** If no number repairs 95% of the rows that break a constraint, each clause of its conjunctive normal form is solved by itself. That covers `a IS NULL OR (b = a AND c = a)`
and negations too. Clauses on the same columns stay together, because neither limit of a tolerance determines a number. An `OR` whose clauses would have over 256 terms is not split.
Now 50.5% are missing, as with separate constraints.

**Cost.** A stored equation names its clause, so the order of clauses is part of format version 4.

**Tests.** `TestEqualitiesJoinedByAndKeepTheMissingShare`, `TestConjunctionOfTheClausesEqualsThePredicate`.
