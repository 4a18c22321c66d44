# A coordinator knew only the coordinators that preceded it

**Found by:** an independent tester of the operator's tools (a model).

**Symptom.** After all founders were replaced, the first replacement could neither renew its certificate nor confirm a
rotation. With an empty disk, `restore` there did not refuse beside the running others.

**Cause.** A coordinator never updated `coordinators` in its profile or its client.

**Fix.** It records the members of its replica at each change, once that is recovered and confirmed, so that an old disk
cannot shorten the list.

**Tests:** `TestAddedCoordinatorKnowsItsSuccessors`.
