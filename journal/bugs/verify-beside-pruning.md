# Verify called a backup damaged that was being removed

**Found by** the tester of leads, a model.

**How it showed.** A `take --keep 1` ran while `verify` read, and `verify` exited with 1 though every kept backup was sound.

**Cause.** It listed the backups once.

**Fix.** A description goes before its files. So `BackupCheck` lists again after a fault, and starts over if that backup has gone, without reading sound files twice. A description or an object that goes while it is read is treated alike.
Taking the lock was no option, since the directory may be read-only.

**Test.** `S3BackupTest.aBackupThatIsPrunedWhileItIsCheckedIsNotCalledDamaged`.

**Cost.** `verify` prints only at its end. A restore of a backup that is removed meanwhile still fails, and must be run again.
