# A new value shrank a value on which all sites agreed

**Found by** a tester of 0.8.0's development (a model). After `covid` was split from `other`, influenza fell from 50% to 37.6%.

**Cause.** All earlier values were scaled by one factor to make room.

**Fix.** The room comes from the values whose consensus exceeds the holders'. Influenza is now 49.8%. Taking every share from the holders was not built, because it would impose their case mix.

**Test.** `TestNewValueTakesItsShareFromTheValueThatHadItsRows`.
