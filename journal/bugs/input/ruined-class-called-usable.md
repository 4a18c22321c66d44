# The quality report called a generator with a class of noise usable

The independent check of 0.5.0 (a model) trained on `cirrus simulate --table scans --site 1 --patients 3000`. The effusion
samples, 14% of the patients, were noise, and the verdict was "usable". So it was for a class with no synthetic row.

**Cause.** `judgeScans` weighted each class's error by its size, and nothing counted a class's synthetic rows. The mean
over a table's columns hid one ruined column in the same way.

**Fix.** Each class and each column is also judged alone, and the warning names it.

**A wrong guess:** the existing limit of 0.75, applied to each class, would find it. These are the errors of the effusion
class at epsilon 1, with a model's reading of the samples:

| Training scans | Fits | Error | Samples |
|---|---|---|---|
| 1,600 | 2 | 1.28; no synthetic row | Noise |
| 2,400 (80% of 3,000) | 7 | 0.54 to 0.72 | Mostly noise |
| 4,000 | 1 | 0.32 | Grainy, with the anatomy |
| 6,400; 24,000 | 1 each | 0.24; 0.10 | Clear |

The limit for a class is therefore 0.5. The two large classes had 0.25 to 0.33 at 2,400 scans. The synthetic spread was 1.0
to 1.4 times the real one in the ruined class, so it separates nothing and is not used. In nine fits of simulated labs, with
2,400 to 24,000 patients, the largest column distance was 0.26; its limit is 0.5. Neither limit was measured on public data.

**Cost.** More small cohorts get a warning. The verdict is exact, so it still decides neither the exit status nor an upload.

**Tests.** `TestVerdictNamesOneClassOfNoise`, `TestVerdictNamesAClassWithoutSyntheticRows`,
`TestVerdictNamesOneColumnFarFromTheRealOne`.
