# Review of the known issues

**Problem.** The list fell from 118 rows in 0.6.0 to 5, and nobody had judged the rows that became limits. A reviewer (a model) who wrote none
of the fixes went through them. Numbers are positions in the README at 6ed328c7.

**Rule.** A limit needs an argument that no program can do better: two situations that give it the same input, or arithmetic. Failed attempts
and costs are no such argument. A row is not closed by another row.

**Method.** Each row was matched to a current test, by name and for the doubtful ones by its code, or to the manual's reason. The
reproduction scripts and input cases ran on the real programs, and so did 22 small exports for input rows without an obvious test. Four old
expected-failure tests of screening were restored and run. The other old tests call deleted code, and were not ported.

## Open again, or still open

| Rows | Verdict | Test |
|---|---|---|
| 1, 9 | Still listed, 9 as two rows. Values joined by swaps are the case of few rows: of 8 batches with 18 to 60 joined rows, 6 failed. | |
| 3 | The poisoner is now reported (`TestPoisonerOfAnotherColumnIsAnOutlier`), but the screen rejects 2%, and no reason was stated. **Reopened.** | `TestTriggerForAColumnThatIsNoOutcomeIsRejected` |
| 4, 5, 6 | The vote replaced the filters, so no honest site is marked. The backdoors of common and of rare classes had been merged, with a test of only the first. **Split.** | `TestTriggerOfOneOfThreeHoldersGainsAtMost35Points` |
| 10 | Swapped textures are still listed, and the sinusoid is a limit. A thinned class passes because the inspection skips it, and the rows of an omitted class fail in a full batch. **Both reopened.** | `TestTriggerInAThinnedClassIsRejected`, `TestFewMislabeledRowsOfAnOmittedClassAreRejected` |
| 11 | Swapped classes are fixed (`TestTwoSwappedClassesAmongManyFail`). The limit for scans rested on two failed checks. **Reopened.** | `TestHeavilyMislabeledClassIsRejected` |
| 12 | Blocking is fixed (`TestNoGeneratorIsBlockedForTheRowsOfAnother`). Four generators still pass 40 marked batches where one passes 10, which is a trade-off. **Reopened.** | `TestPoisonSpreadOverGeneratorsFailsAWindow` |
| 36 | Closed without a fix or a reason, and wider than in 0.6.0: a silent misread. [**Fixed now.**](bugs/input/capitalized-units-mixed.md#in-070) | `TestMixedUnitsOfAFieldNamedUnitAreCounted` |

The simple trigger of the scan view's test gained only 25 points with three holders, under their target. Forty steps of gradient ascent on one
honest voter against the others gain 52 there, and 79 with one colluder among ten, in the vote of sites with 2,000 patients.

## Fixed

| Rows | Evidence |
|---|---|
| 7 | `TestOneHolderCannotShiftTheMeanOrAmplifyAPattern`, `TestClassNeedsAMajorityOfHonestHolders` |
| 13 | `TestColludersAndAFaultyValidatorCannotRaiseACalibration` |
| 14, 15 | `TestHonestRareValueThatDecidesTheLabelPasses`, `TestHonestGeneratorsOfFewPatientsPass`, `TestGeneratorNoiseWithTwoClassesPasses` |
| 22 | `TestQualityReportIsOutsideTheDirectoryOfTheNetworkedProcess` |
| 23 | `TestOnlyTheLatestCopyOfAnObservationCounts`, `TestOnlyAFirstFitRefusesUnattributedRecords`; a run with a row of units |
| 24 | `TestQualifierFieldsOfAWideFileAreImpliedNamedOrDoubted`, `TestRecordsInsideAQuotedFieldAreReported`, `TestIDsThatDifferOnlyByAPeriodAreOmitted` |
| 25, 26, 28, 29, 30 | The mapping declares the key: `TestSubjectIsResolvedOnlyByTheDeclaredKey`, `TestJoinsUseTheDeclaredKey`, `TestVisitIsResolvedOnlyByTheDeclaredKey` |
| 31 | `TestBinaryKeysNeedTheMapping`, `TestCodeThatOnlyResemblesAListedOneIsOmitted` |
| 32, 41 to 45, 54 | `TestUnreadableEntryIsRefusedUntilItIsExcluded`, `TestEveryOtherEntryIsRefusedUntilItIsExcluded`; runs of 41 to 45 and 54 |
| 33 | `TestMixedUnitsOfALongFileAreCounted`, `TestSourceOfANumPyFileMustExist`, `TestStoredLabelsAreIndexesUnlessTheMappingOrAClassContradicts` |
| 34 | `TestImageOfSeveralPatientsIsOmitted` |
| 35 | `TestGlobalMissingLetterIsRefusedInABooleanColumn` |
| 37, 55 | `TestRoundedKeysMatchNothing`, `TestStoredResultThatMayBeAPlaceholderNeedsTheMapping` |
| 38 | `TestLaterValueFieldOfAnotherFileHasItsOwnNotation` |
| 39, 40 | `TestJoinedFileIsNotFilledDown`; a run with blank joined IDs is refused |
| 46, 47, 48 | `TestFailedSearchForATableLogNeedsTheMapping`, `TestFilesOfLakehouseTablesAreRefused`; a run behind two links |
| 50, 51, 52 | `TestWithdrawalRemovesTheEarlierResultsOfItsTestAndTime`; a run of each |
| 60 | `TestClockVote` |
| 61, 68 | `TestConcurrentWriterKeepsALongerKeyHistory`, `TestSavedProfileStaysReadableByItsGroup` |
| 63 | `TestStorageNodeThatTheLeaderCannotDialFollowsAForcedRetirement` |
| 64 | `TestReusedStorageNodeNameValidatesNoEarlierKey` |
| 65, 67 | `TestLegacyExportOfTheFoundingPoolDoesNotVerifyUnderAnotherPoolID`, `TestGeneratorCountsABatchWhoseSubmissionWasLost` |
| 66, 70 to 77, 83, 84 | The open phase of a restore is deleted, and an incomplete log revokes every key: `TestLossOfEveryDiskNeedsANewPoolThatAdmitsNoEarlierKey`, `TestNewPoolAdmitsOnlyTheKeysOfLaterInvitations`, `TestAnyDirectoryReplacesASavedOneOfAnUnresumedRestore` |
| 69 | `TestCommandIsNotAcknowledgedWithoutTheArchives`, `TestLossOfMostCoordinatorHostsLosesNothing` |
| 78, 80 | `TestRestoreWaitsForNoNodeWithoutAVote`, `TestRemovedNodesAreNoQuorum` |
| 81, 82 | `TestFirstEpochChangeOfAnUpgradedAlliance`, `TestStoredArchivesRestoreThePoolUnderItsID`, `TestNodeWithALostAcknowledgedEntryStopsTheExchange` |
| 85, 86, 87 | `TestDataOfAnotherAllianceIsNeitherAdoptedNorCopied`, `TestIsolatedFounderFromAnUnusedProfileAcknowledgesNothing` |
| 88 | `TestBackupWithoutItsTilesNeedsTheOperatorsConsent`, `TestStatusRecoversOnceLostTilesAreAbandoned` |
| 90, 91, 92 | `TestRemovalAbandonsAndRecallsLostFilesOnRequest`, `TestFullNodesListTheFilesThatAreLostDuringAMigration`, `TestCorruptCalibrationDoesNotSilentlyBlockARemoval` |
| 94, 95 | No timeout skips a file: `TestRemovalListsTheFilesOfAStoppedNodeAndKeepsThemUntilItReturns`, `TestSkippedFilesThatAreReadableRegainTheirRedundancy` |
| 96, 97, 98 | `TestRestartedMajorityServesWhileOneHostIsDead`, `TestSuspendedOperatorCannotDeclareNodesLost`, `TestLeaderThatIsWronglyDeclaredLostAcknowledgesNothing`, `TestDeclarationFromAnEarlierWaitHasNoEffect` |
| 99, 100, 101, 104, 105, 107, 108, 114 | The tests that 0.6.0 named are no longer expected to fail. |
| 102 | `TestOneAddedNodeFreesSpaceWhileTwoNodesHaveNoReserve`, `TestMetadataReserveFollowsTheFreeSpace` |
| 109 | `TestUploadIsSpooledWhileSlowSendersHoldAllMemory` |
| 110 | `TestRecordsOfAbortedAttemptsExpireAndNoneIsCommitted` |
| 111, 112, 113 | Right or `PositionError`: `test_position_is_right_or_refused` |

## Limits that are accepted

A row that is also above has this remainder.

| Rows | Reason |
|---|---|
| 2 | What *c* publishers hold, *c* colluders can send. |
| 8 | Two honest pools can be made equal by *c* votes. |
| 10 | A faint pattern on a whole class with true labels is what one scanner gives. |
| 13 | Of 2*c* + 1 scores, *c* + 1 high ones may be the honest or the wrong ones. |
| 16, 17 | After a rollback of every copy, or without a key, the site reads the same bytes as in the honest run. The exchange sees neither records nor noise. |
| 18 | Only a time that is fixed beforehand hides a duration, and only the site knows a bound: `--announce-at`. |
| 19, 20, 49, 53 | An unreadable entry or a log's name may stand for one patient or for a year. Omitting it is a silent loss, so names and headers are public, and refuse a fit. |
| 21, 27, 34 | Nothing in the export says whose a shared key or image is, or that two IDs are one person. |
| 23, 51 | Without a version, a moved Observation equals a template's `id`. A withdrawal with another time and another value equals that of a result outside the export. |
| 36 | Two sites can mean different things by a column without a unit; only the schema can say. |
| 56 | A sharper test of few patients would reveal one. |
| 57 | An isolated node cannot tell a partition from an outage, in which it must serve. |
| 58, 106 | No stored byte holds the key's digest, or a running node's address. Both have an upgrade step. |
| 59, 89, 93, 115 to 118 | The fault is in a shipped program or file of 0.5.0 or earlier. The upgrade steps cover them, and clients correct the files. |
| 60 | If most clocks are a year behind, none can tell. |
| 62 | Without the profile, the operator holds what a coordinator's thief holds. |
| 71, 79, 96 | The loss or rollback of both tiers, and a silent node after a power cut: [the proof](../docs/design/replication.md#the-epoch-change). |
| 94 | A node that returns after the operator's decision looks dead until then. |
| 103 | Fewer holders need more bytes; the command names how many. |
| 110 | P2 promises every acknowledged batch, rejected ones too. |
| 112 | The remaining loops make [the same calls](dataset-position.md). |

## Limits that 0.7.0 added

| Limit | Verdict |
|---|---|
| Small sites blur a step of the label, because it is "within the noise" | **Rejected.** With 10,000 and 30,000 patients at epsilon 1 and a true one-year mortality of 0.92% and 0.91%, six table generators gave 0.29% to 0.41%. The same patients as `kind: course` gave 0.79% to 1.02%. It is a row, with `TestSmallSiteKeepsTheDeathsOfTheFirstYear`. The quality report called such a generator usable for relations to the outcome, and now excludes the tail. Readers still get no warning. A larger budget for steps was not tried: it would change every table's figures. |
| An honest site of 4,500 textures is rejected at epsilon 1 | **Rejected;** only a test's epsilon had changed. Of 40 generators, 10 exceed a floor, mostly of `label_subgroup` or `label_deficit`. After calibration, [14 of 600 batches](bugs/testing/loosened-and-unseeded-tests.md) were rejected. It is a row, with `TestHonestGeneratorsOfFewTexturesPass`. |
| Uploads are refused under faults at high load | No limit, and no broken promise: the refusal is explicit and has a retry time. It is a missed target, which [performance](../docs/results/performance.md) states. A test of it would need a timed assertion. |
| A truncated or half-joined first export, a blank third class, overlapping files without IDs, a small lost class | Accepted: a correct export has the same bytes, or the refusal would reveal a patient. |
| A first fit's exact refusal for unattributed records | Accepted: one patient can have any number of them. |
| Poison among high-risk rows, for the common label or in a very rare outcome | Accepted: an honest hospital can have those rows. |
| A wide code has no spare shard; a packed batch keeps its bytes | Accepted: P2 holds, and the waste is bounded. |
| A restart of time in a file that names no stay | Accepted: it has the bytes of one stay. |
| After a restore from a backup, a site refuses a different schema under a revision that it holds | Accepted: it is what a dishonest exchange would send between the review of a revision and `--accept-revision`. The refusal is explicit, and repeating the same file avoids it. |
| Additive effects in the chain; no bound and no drift weights for courses; no valid intervals | These describe the models, and promise nothing else. The missing drift weights were unstated, and now are. |
| A restore does not read the catalogs | Accepted, though weaker than 0.6.0: it matters only if every coordinator and every archive is lost, which changes the pool ID. The upgrade steps now say so. |

## The reproduction scripts

One script whose set-up had failed showed [a real bug](bugs/readers/plain-response-truncated.md).

On 4d01ef27, at a load average of 270 to 560 on 32 cores, 109 of 126 scripts and 79 of 82 input cases pass.

| Count | Reason | Outcome |
|---|---|---|
| 10 | The set-up uses a removed restore step, a command without a storage majority, or a model without strata. | Adapted copies pass. |
| 1 | `restore-rejects-release-in-pool` expects the catalogs to save a release. | The release is lost, as above. Its state and the log agree. |
| 2 | `rollback-exceeds-cap`, `redraw-by-row-swap` | Limits: every copy is rolled back; any changed batch is a new release. |
| 1 | `scan-view-rare-class-backdoor` | The known issue for three holders: a fixed trigger gains 37 points. |
| 2 | A timeout in the set-up | Both passed in an earlier run and in a rerun. |
| 1 | `slow-fitter-blocks-default-view` | **Failed five runs of six.** Readers waited 42 to 49 s in four runs under heavy load, and 27 s on a nearly idle machine, against 30. The first, healthy fit made them wait 24 to 45 s and 18 s, and the hedge starts at twice the usual wait. |
| 3 cases | A separator after each record; compressed DICOM; a FHIR URN that needs `patient_key` | Each is refused with its fix. |
