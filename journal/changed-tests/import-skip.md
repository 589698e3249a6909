# An import that saved nothing

`UsersFilesIT.aRefusedBatchEnds…` demanded the advice `--skip 0`, which `adf7a452` took out on purpose. It now demands that there is no `--skip`, and that both of its imports say the same. It is no fault test, and nobody else has judged it.
