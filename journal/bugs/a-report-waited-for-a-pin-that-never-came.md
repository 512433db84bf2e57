# A report waited for a pin that was never written

**How it showed.** From reading, before any release, and then in the simulation, with no change of validators. After permits, a new era certified the last version again. A validator with the earlier certificate was
resynced, and reported no commit from then on. With one other down, the stub's window never opened.

**Cause.** M3.2 holds a report until the pin has its certificate's era. The report looked at the stores' certificate, and the pin takes the vote log's, which only a later version replaces.

**Fix.** Both use the vote log's. That is safe, since an era has one history: any change that the earlier era certified follows this very version.

**Test.** `Permits.AValidatorReportsAVersionThatTwoErasCertified`.
