# N781. A damaged scoped train erases values that it has never seen

Status: mended

Found by: `strict-history/run --with scopes --faults damage`. No release had the bug.

Regression scripts: `damaged-scoped-train-erases-an-outside-value`

## How it showed

A scoped train with a damaged log was `restoring`, so it wrote blind. It answered 200 to a `keep` patch outside its scope. The depot that admitted the write removed the values that the train's map covered, as it does for any blind write. But the train had never held that record, so those values went without a conflict.

## Fix

The train refuses such a write with 503.
