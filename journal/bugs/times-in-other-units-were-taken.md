# Times in other units were taken for milliseconds

**Found by** an independent model tester of the clients.

**How it showed.** `sign --expires 20260101120000` signed until the year 2612. A statement from a time in microseconds was empty, and exited 0.

**Cause.** Only statements refused such numbers, and only seconds and dates.

**Fix.** Every command parses times in one way, which refuses microseconds and nanoseconds too, as Python's statements do. Small numbers stay legal for `replay`'s ledgers, so `sign` only notes an expiry that has passed.

**Test.** `test_sign_takes_no_date_or_other_unit_for_milliseconds`, and `test_adjoining_periods_share_no_line_and_skip_none`.
