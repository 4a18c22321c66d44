# Synthetic patients had measurements after their death

**Found by** the independent check of 0.7.0 (a model). No real course had a step after its event; a quarter of the view's did.

**Cause.** The end of a course read the event through one weight, whose true value is infinite and which every site shrank. Calibration matched only the mean length.

**Fix.** One histogram counts the courses without the event, those that end at it, and those that continue. It replaces the counts of patients and events. The share that
continues sets that weight's prior, and is calibrated, in generators and in views. A share within the noise of 0 makes the event final, by a weight that no draw overcomes, so the
format is unchanged. A share within the noise of that of any step is taken as that, because clipping a noisy count at 0 would end courses at every site.

With 100 events a site, one site of five still missed the final event. So fewer than about 250 events are counted again, and the view's event is final if it is for most publishers.

**Cost.** 2% of the budget where it was 1%, and 8% more at a site with few events. A generator of 0.7.0 keeps its courses until the site trains again.

**Tests.** `TestCoursesEndAtAFinalEvent`, `TestViewEndsAtAnEventThatMostPublishersFindFinal`.
