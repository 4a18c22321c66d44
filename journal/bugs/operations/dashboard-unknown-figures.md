# The dashboard showed unknown figures as facts

The independent check of 0.5.0 (a model) found these, each with its own cause. None of the fixes has a cost.

| Symptom | Cause | Fix |
|---|---|---|
| Latency "0 / 0 ms" under a new leader | It has no samples yet | "none this term", no chart point, and NaN in the metric |
| Running sites "offline", with the advice to start them | Only storage nodes report a site's contact, and all were down | The state is "unknown", also in `alliance status`, and the advice names the storage nodes |
| No sign of a key rotation | The page ignored that part of the health report | It is shown under the health |
| Part of a state matched no site | The filter required equality | It matches any part of the shown state |
| States cut off on a phone | The address came first, and nothing wrapped | The state comes second, and wraps |

**Tests.** `test_dashboard_figures.py`, in a browser over TLS; `TestPageShowsNoFigureThatIsUnknown`;
`TestFilterMatchesAnyPartOfTheShownState`.
