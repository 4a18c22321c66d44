# An integer range of over 255 values biased small counts upward

**Found by** the independent check of 0.7.0 (a model). A stay declared from 0 to 365 days had a mean 9% too long.

**Cause.** Its levels are 0, 1, 3, 4, 6 and so on, so each omitted integer is tied between two, and every tie went up.

**Fix.** Half of the patients round their ties down, derived columns included. A checksum of the patient's ID decides, so equal values of one patient keep equal codes.
Without IDs, each row draws a bit. The levels are part of the format, so nobody stays 2 days, and `stay <= 2` gets half of those patients.

- The line number cannot decide, because one added patient would then change the codes of all later ones.
- A hash of the row would send all equal rows the same way, which is a bias again in a narrow table.
- The first version drew the bit while encoding. A repeated file without IDs would then have had other codes, and its patients would have counted twice. The draw now follows that comparison.

**Tests.** `TestValueBetweenTwoLevelsKeepsItsMeanWithoutPatientIDs`, `TestAllTiesOfAPatientRoundAlikeAndKeepTheirMean` and `TestRepeatedFileWithTiesCountsOnce`.
The expected values of `TestWideAndLongFilesGiveTheDefinedValues` rounded every tie up, and now follow the patient.
