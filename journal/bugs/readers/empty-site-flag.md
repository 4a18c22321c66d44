# An empty `--site` selected every site

**Found by** a model, while it tested the readers' commands.

**How it showed.** `pool pull --view published --site "$SITE"` with an unset variable wrote the batches of all sites.

**Cause.** The flag parser turns an empty value into an empty list, which means no filter.

**Fix.** Every command that takes the selection flags refuses it. The Python client already did.

**Test.** `TestEmptySiteFlagIsRefused`.
