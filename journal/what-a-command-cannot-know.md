# Two faults of the commands that no design removes

Each has a test that is expected to fail, and a line among the known issues.

**`receive` prints a path twice.** Writing to a pipe and recording that on a disk are two steps. A SIGKILL just before the write and one just after it leave the same disk, and a pipe gives no acknowledgement.
So the next run either repeats a path in one history or never prints it in the other. It repeats it with a warning, unless the importer has moved the file.

**`send` delivers half a file.** A writer that closes the file between writes, or writes from another machine, leaves exactly what a finished writer of a shorter file does.
Only a checksum tells them apart. To demand one would break every documented `relaymesh send PEER FILE`.
