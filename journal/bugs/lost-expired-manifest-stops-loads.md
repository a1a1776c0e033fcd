# An expired version's lost manifest stopped loads and backups for good

**Found by.** An independent tester.

**How it showed.** After version 1 had expired and `versions/1` was lost, every `load` and `backup` failed with `CORRUPT_STORE`. Without an earlier backup there was no way out.

**Cause.** The manifests remember the keys, so a load with a new key reads them all, and a backup copies them all.

**Fix.** The operator may write `given up` in the place of an expired version's manifest, and the error says so. Look-ups pass over that file, and backups copy it.
Passing over a missing file would let a repeated load be saved twice with nobody knowing. Deleting `N.published`, as for the newest version, cannot be the sign either:
restored stores and those of earlier builds lack that file for their older versions.

**Test.** `LostManifestTest.andAnExpiredOneWhoseKeyIsThenForgotten`.

**Cost.** Loads with a new key, and backups, still fail until the operator acts. That one version's key is then forgotten. Earlier builds take the file for a damaged manifest.
