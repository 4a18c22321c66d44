# An event after which an eighth of the courses continue became final

**Found by** a tester of the fixes for 0.8.0 (a model). Each of six sites had about 500 events, of which 13% were followed by more steps. In the view, none was.

**Cause.** The endings were counted again only if the events were few. So about 60 continuing courses were tested against three standard deviations of 41.

**Fix.** They are also counted again unless the first count is clearly positive, or excludes that 5% of the events continue. A count that is then between
1.5 and 3 standard deviations is measured a third time. In two runs of the script, the view had 12% and 9% for 13%.

**Failed attempt.** A second count only for a first one above half a standard deviation left the view's event final: the second's threshold is still 55 courses.

**Cost.** 8% of the budget at most sites with a final event and fewer than about 1,600 events, and 15% more at about one in fifteen of those. Survival tables pay nothing more.

**Still open.** A site with fewer than about 50 continuing courses takes the event as final, and so does a view of such sites: `TestViewKeepsSharesThatNoSiteFindsSignificant`.

**Test.** `TestCoursesKeepRareLateStartsAndRareStepsAfterAnEvent`.
