# `add-table` replaced U+0085 in a category by a space

**Found by** the independent check of 0.5.0 (a model), in the privacy area.

**Symptom.** The registered category differed from the file's. Other control characters were refused without a position.

**Cause and fix.** JSON leaves these characters unescaped, and the exchange parses it as YAML. Loading a schema file now
refuses them and quotes the text. It also refuses a schema that would pass 1 MiB with its encoding. `Parse` is
unchanged, so that registered schemas and old logs read as before.

**Cost.** None.

**Tests.** `TestLoadRefusesSchemaThatRegistrationWouldAlter`, `TestLoadRefusesSchemaWithoutRoomForEncoding`.
