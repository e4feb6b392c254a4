# A move never ended on a slow link

**Found by** a model that searched the code for fixed timeouts on unbounded work.

**How it would show.** A page of 512 KiB had 2 s. Below 2 Mbit/s every attempt timed out, and a released region stayed unavailable.

**Fix.** If a page times out and the target's leader answers an empty request, the page gets twice the time, up to about 2 minutes.

**Rejected.** A longer timeout for all pages, which would delay every move past a frozen leader. A timeout that follows the last page, which a small page resets before each large one.

**Cost.** A move whose target falls silent is aborted after about 12 s instead of 4 s.

**Test.** `RegionMoveTest.givesAPageMoreTimeOnASlowLink`.
