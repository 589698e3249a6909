# Bugs, and what found them

| what was wrong | found by | the fix |
|---|---|---|
