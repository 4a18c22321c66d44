# A new outcome had twice the real risk

**Found by** a tester of 0.8.0's development (a model). Its holders had sicker patients, and a mortality of 11.7% at a given lactate became 22%.

**Cause.** The holders' prevalence was imposed on rows with the case mix of all publishers. The same held for every new column.

**Fix.** A new column is calibrated on its holders' case mix, and its shares follow from the view's. The mortality is now 11.8%. A fit draws 200,000 more rows for each such revision and stratum.

**Test.** `TestNewColumnsKeepTheirConditionalMeansIfTheHoldersHaveSickerPatients`.
