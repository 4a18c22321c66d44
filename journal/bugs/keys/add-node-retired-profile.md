# add-node reused a coordinator's profile from before a key rotation

The independent check of 0.5.0 (a model) found this in its recovery area. A refused `add-node` left its profile. After a rotation the
same command succeeded, and the coordinator never joined.

**Cause.** The profile was reused if its name, address and founding pool key matched, which no rotation changes.

**Fix.** `add-node` refuses a coordinator's profile of an earlier generation, before it changes the group. A storage node
fetches the new keys by itself.

**Cost.** None.

**Test.** `TestAddNodeRefusesACoordinatorProfileFromBeforeARotation`.
