# A truncation ignored a retention that was extended while it ran

A model that read the code for checks without a fence found this. `backup truncate` checked the retention, built a snapshot, which can take hours,
and then raised `earliest_ts`. A longer retention from `task update` in between was ignored, and times that it protected were deleted.

The retention is in `checkpoint.json` and the earliest time in `window`, so no write can be conditional on both. Every write that raises the earliest time
now reads the checkpoint between its read and its write of the window, and changes nothing if the retention differs. A truncation then checks again from the start.
What remains is the duration of one request, as if the truncation had finished just before the update. It costs one read for each such write.

`RetentionTest` extends the retention during a truncation's snapshot, and during the compactor's step.
