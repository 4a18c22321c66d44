# Small sites had the wrong number of steps, and courses started late

**Found by** the independent check of 0.7.0 (a model), as two leads: 4 steps for 10 with 3,000 patients, and later starts where all real courses start at 0. The test showed mean starts of up to 0.35 days.

**Causes.** The sum of the steps had the sensitivity of the longest possible course, so its noise was 3 steps a course at 3,000 patients. The start was a static number, whose histogram's noise can only move it later.

**Fix.** A histogram finds a bound on the steps that few courses exceed. That alone left an error of 17% in the test, so an imprecise sum is measured again. A count of the courses with another start
decides whether all get the most common one, which the sampler stores.

**Cost.** 2% of the budget, and 4% more at a small site. Such generators and models have format version 2.

**Test.** `TestCoursesEndAtAFinalEvent`.
