# The saved map raised the feature level again after an upgrade was undone

- **Found by:** an independent tester (a model).
- **How it showed:** An upgrade was undone with snapshots. When one node ran the new release again, the nodes of 0.4.0 exited. No release had this.
- **Cause:** That node installed its saved map of level 6, and sent it to its peers.
- **Fix:** A node whose volume is below level 6 deletes the saved map.
- **Cost:** Such a volume learns later changes only from its peers.
- **Test:** `SavedMapFileTest.raisesNoFeatureLevelOfAnOldVolume`.
