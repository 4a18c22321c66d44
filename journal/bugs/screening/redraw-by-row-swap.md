# A rejected batch gets a new panel if two rows are swapped

**Found by** the independent check of 0.5.0 (a model), in its ledger tests.

**How it showed.** A batch with 18% flipped labels was rejected, and a reordered copy was accepted after 1 to 4 attempts.
The manual said that a publisher cannot redraw.

**Cause.** The sentence was wrong. A digest that ignores the order of rows is defeated by changing one cell, and any measure
of similarity by sampling the generator again, which costs no privacy budget. Two such samples are what an honest site
publishes, so no rule on content can refuse them. Only a sanction on the site or the generator can, which is the rate limit.

**What attempts gain.** A batch that one panel accepts with probability *p* passes within the 8 free rejections with
probability 1 − (1 − *p*)^9: 61% for *p* = 0.1, and 9% for 0.01. Five accepted batches pay for another attempt, so a site that
publishes 8 batches a minute gets 1,920 attempts a day, against 169 without them. The screen thus stops only what nearly
every honest validator fails. Colluders' votes gain nothing from attempts up to 60 sites, where they never fill a quorum.

**Change.** `docs/design/panels.md` states this. The code is unchanged.
