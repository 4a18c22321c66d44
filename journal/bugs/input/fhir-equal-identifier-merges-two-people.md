# Two people with one identifier were merged without an issue

**Found by** an independent tester (a model).

**Symptom.** 2,000 couples with one subscriber number each, and no `id`, were 2,000 patients. 0.5.0 counted 4,000. Two
people with one `id`, different `MR`s and one year of birth were merged too.

**Cause.** The only identifier replaced the URN, and then counted as proof of one person. An equal year counted as an
equal birth date.

**Fix.** A subscriber number never replaces the URN. If it is the only identifier, it is compared together with birth
date and gender, so a family with new URNs in each Bundle is still reported. An identifier that is the patient ID proves
nothing, unless it is an `MR` with a system. Nothing outweighs a difference in both birth date and gender, and only an
equal day of birth outweighs another `MR`.

**Not fixed.** People whose only identifier is equal and of another type are still merged, and only `site check` fails.
One Bundle does not show whether the URN or the identifier is constant. `TestPeopleWithOnlyAnEqualIdentifierStayApart`
shows it.

**Cost.** A correction of both birth date and gender fails `site check`.

**Tests.** `TestTwoPeopleWithOneIdentifier`, `TestOtherRecordNumberNeedsAnEqualDayOfBirth`.
