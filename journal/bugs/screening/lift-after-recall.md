# A lift did nothing once the failed generator was recalled

**Found by** a tester (a model), in the fix of the inspection windows.

**How it showed.** A storage node refused a site's next generator because of a failed window, and advised `suspend --lift`.
The lift exited with 0, and the refusal stayed.

**Cause.** The ledger took a lift for a repeat unless the site had penalty points or a blocked generator that was not recalled.

**Fix.** From cluster version 4, the site's account records a failed window until the next lift, also one that fails after the recall. Applying every lift was
tried first, and failed `FuzzApply`, which requires each command to be idempotent.

**Test.** `TestLiftEmptiesTheFailedWindowOfARecalledGenerator`.
