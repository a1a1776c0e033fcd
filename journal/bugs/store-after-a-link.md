# A store or a cluster's folder with `..` after a link lay elsewhere

**Found by.** A developer or a second reader, while nearby bugs were being fixed. Which of them was not recorded.

**How it showed.** With `link` pointing to `real/below`, the store `link/../store` was made beside the link, and not in `real`, where every other
program looks for it. So were `data`, `scratch` and `secrets` in a cluster's file.

**Cause.** [The earlier fix](two-dots-after-a-link.md) had missed these paths, from which the dots were still taken out as text.

**Fix.** They go through `LocationParser.absolute`, and so do the gateway's folders in the store and results at a `file:` URL.

**Test.** `twoDotsAfterALinkLeadAboveItsTarget`, in `StoreDiskTest` and in `ClusterFileTest`.

**Cost.** Whoever has used such a path finds it empty after the upgrade, and must write it without `link/..`. Nothing is deleted.
