# A smaller draw of scans shared no row with a larger one

**Found by** the independent check of 0.7.0 (a model), twice.

**How it showed.** With one seed, none of the scans of `--rows 1000` was in `--rows 5000`. Only whole files were shared.

**Cause.** One random stream first chose every row's template, and then drew the images template by template, in groups of six. So each
image depended on the row count.

**Fix.** In format 5 of `scan consensus`, each template has its own stream, whose seed is drawn before the rows' templates, and a partial
group draws all its latent values. Rendering whole files and cutting them would also work, but a draw of 100 rows would pay for 20,000.

**Cost.** A new format, which is fitted from cluster version 6. Models of format 4 keep their rows, and so the bug.

**Tests.** `TestSmallerDrawIsAPrefixOfALargerOne`, `TestViewsOfVersions4And5ArePinned`.
