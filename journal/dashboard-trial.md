# A trial of the dashboard and the reports

The dashboard was used in a browser on an alliance of 60 sites and five storage nodes, while nodes were killed. The
quality report was read for generators that are noise, and the budgets after fits that were never used.

These worked: the three answers and the failure tolerance, with one or four storage nodes or all coordinators down, also
from a dashboard started then; the verdict on the generators; and the explanation of the two budgets.

| Fault | Fix |
|---|---|
| With the focus in the filter, an outage left the old version, tables and online sites on the page. The refresh replaced only sections that the new page had. | Everything but the field is replaced or removed. |
| When the dashboard's server did not answer, "works" stayed green under the warning. | The health is hidden, and the rest is gray. |
| By reading the code: a proxy's error page would have replaced the content, and ended all refreshes. | It counts as no answer. |
| By reading the code: an unreadable log showed "None" under recalls, and kept a sample that might be recalled. | The page says so, and hides the samples. |
| On a phone, recalls and rejections came after all 60 sites. | They come first. |
| `alliance status` gave no time for a rejection, and `site status` showed two budgets without the reason. | Both added. |
| No browser test covered an outage, a recall or a rejection. | Three added. |

One honest scan generator among seven publishers was marked as an outlier, at a deviation of 27. That was not examined.
