# Admitted tasks exhausted the owner's heap

`TaskLimitIT` failed in one full CI run on a saturated machine. The owner ran out of its 256 MiB within 6 s of claiming three
tasks that count as 95 MiB, and its standby followed.

## Measurement
With a 6 MiB young generation and almost no free space, the heap after each full collection follows the live heap. In one run of
the test's first part on four cores, the owner peaked at 186 MiB and settled at 113 MiB. The crash itself did not recur.

## Causes
The budget counts reports and coverage. Three other things are large in the same seconds, and with little CPU time they overlap
for longer:

| Uncounted | Fix |
|---|---|
| A base snapshot asked for all of a group's regions at once. Their bounds were then in the request, the response, the footer, the catalog, its part and the manifest's sort, whose limit counted entries and not bytes. | `GroupScanPlan` requests a sixteenth of a large group, parts are cut at their size, and `FirstFiles` sorts at most 1/128 of the heap. |
| The warm-up built 400,000 regions in any heap, as soon as the tasks needed 16 MiB. | It builds one region for each 4 KiB of heap. |
| Each concurrent `task start` fetched its own sample of 1,000 regions, and projected it. | Concurrent requests share a sample. |

The first guess was the full reports. They are decoded one at a time on each event loop, and were left alone. The share of each
cause was not measured separately. With all three fixes the same run peaked at 126 MiB.

## Cost and tests
A group with over 64 KiB of region bounds takes up to 16 rounds, each of which can leave a short file. Below 3 GiB of heap, a
manifest with very many files takes more passes over the parts. The tests are `GroupScanPlanTest`, `FirstFilesTest` and the
unchanged `TaskLimitIT`.
