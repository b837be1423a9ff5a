# version-is-untrue

`--version` printed `0.1.0-SNAPSHOT` in all three releases, since nobody had changed the build's version. The releases now have numbers
in the changelog, and the build has the next one, 0.4.0. `ReleaseIT` compares what the archive prints with the changelog.
