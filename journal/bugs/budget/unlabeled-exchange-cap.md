# The exchange's cap was shown as the site's

The independent check of 0.5.0 (a model) set a local cap of 6.5. The dashboard and `audit report` said "6.3 of 10", and the
dashboard did not say that it omits unused fits.

**Cause.** The exchange holds only its own cap and the charges that it has received, and the figures had no label.

**Fix.** The dashboard, `alliance status` and `audit report` say whose cap it is, and what the spending counts.

**Cost.** None.

**Tests.** `test_cap_is_labeled_as_that_of_the_exchange`, `TestPrivacyOfficerSeesEverySanction`.
