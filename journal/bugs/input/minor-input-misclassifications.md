# Five rare inputs are misclassified

**Found by** an independent tester of 0.6.0 (a model).

**Symptom and cause.** Each case ran `site check` once and `site train` twice, and was read correctly without its trigger.

| Input | Result | Cause | 0.5.0 |
|---|---|---|---|
| A joined quality control row without a patient ID, whose key no record has | Only `site check` fails, although no label is lost | `indexBlock` reports the row before any key is matched | Passes |
| The key `https://host/patient/r4/Encounter/7` | It does not match `Encounter/7`, so training is refused | `nestedEncounterPattern` takes `r4` for a patient ID | Refuses too |
| An HL7 fragment without an extension that begins with an `ORC` segment, beside Hive's parts | Training is refused | `hasUnusableHeader` compares three bytes | Does not read the layout |
| The broken link `export/7.txt`, with `--input 'export/*/labs.txt'` | Training is refused | `mayHoldParts` compares the parts' extension where the pattern expects a directory | Trains |
| `year=2019/data.orc` beside `year=2020/data.parquet` | The partition is omitted without an issue | `resemblesPart` finds only the directory | Omits it too |

**Fix.** None yet.

**Test.** `TestUnusedJoinedRowWithoutAPatientIDIsAccepted`, `TestFHIRBaseURLMayHaveAPatientSegment`, `TestHL7OrderSegmentIsNoORCFile`,
`TestBrokenDocumentLinkIsNoDirectoryOfTextParts` and `TestPartitionWithTheORCExtensionIsReported` are expected to fail.
