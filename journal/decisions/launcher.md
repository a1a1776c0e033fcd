# The launcher: builds that never change, and an archive of the libraries only

## Builds

Several commands run at once, and a local cluster runs for days, while the sources change under them. A JVM whose jar is overwritten
fails later and obscurely. So a build is a folder named by the hash of the sources, and is removed only when no process names it.
Hashing contents, where `make` compares times, lets a build be copied to machines that have no Maven.

## The start

Every command is a new JVM that loads Spark. Two runs each, on a shared 32-core host with a load average of about 19:

| | No class-data sharing | With the archive |
|---|--:|--:|
| `query 'SELECT count(*) ...'`, embedded | 10.3 s, 9.9 s | 5.5 s, 5.2 s |
| `query 'SELECT 1'`, on a cluster | 3.5 s, 3.8 s | 2.4 s, 2.2 s |
| `cluster status` | 1.0 s, 1.1 s | 0.9 s, 0.9 s |

Making the archive (20,600 classes, 208 MB) added about a minute to the build on that host, and an archive is void once any jar in it
changes. That is too much for each edit. So it covers only others' jars, which come first on the class path, and is made again only
when their list changes. It is made in the foreground, because a stray process would disturb whatever is timed next.

Stopping at the first compiler (`-XX:TieredStopAtLevel=1`) halved the CPU but hardly changed the wait (9.5 s against 9.7 to 10.9 s, without
the archive), and the embedded join needs the second compiler.

## What went wrong

The first archive changed nothing, silently. On a 128 GiB machine, 60% of memory is a heap too large for compressed pointers, and the JVM
then ignores the archive. A limit of 30 GiB was still 2 MB too large. It is 29 GiB now; `HYPERCUBE_JAVA_OPTIONS=-Xmx64g` trades the quick start
for a larger heap, and `-Xlog:cds` there says whether the archive is in use.
