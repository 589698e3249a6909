package tideline.files.content;

import tideline.base.disk.Disk;

/**
 * An upload on its way to the disk, whose name is not known until its last byte. Closing it deletes it, unless it has been
 * renamed, and so does the next start. It blocks, and is for one thread.
 */
public final class FileDraft implements AutoCloseable {
    public static final String SUFFIX = ".upload";

    /** One sync of gigabytes would hold up the log's, on the same disk. */
    public static final int SYNC_EVERY_BYTES = 16 << 20;

    private static final int REREAD_BYTES = 64 << 10;

    private final Disk disk;
    private final String name;
    private final Disk.File file;
    private FileHasher hasher = new FileHasher(FileId.MAX_BYTES);

    /** @param number differs from that of every other draft of this process */
    public FileDraft(Disk disk, long number) {
        this.disk = disk;
        name = number + SUFFIX;
        file = disk.open(name);
    }

    public String name() {
        return name;
    }

    public long sizeBytes() {
        return hasher.sizeBytes();
    }

    /** If the disk is full, nothing has changed, and the same bytes may be given again. */
    public void append(byte[] bytes) {
        long beforeBytes = sizeBytes();
        file.write(beforeBytes, bytes);
        hasher.append(bytes);
        if (sizeBytes() / SYNC_EVERY_BYTES > beforeBytes / SYNC_EVERY_BYTES) {
            file.sync();
        }
    }

    /** Adds the list of hashes, and syncs. */
    public FileId finish() {
        long sizeBytes = sizeBytes();
        if (FileId.chunkBytesFor(sizeBytes) < FileId.MAX_CHUNK_BYTES) {
            hasher = new FileHasher(sizeBytes);
            for (long at = 0; at < sizeBytes; at += REREAD_BYTES) {
                hasher.append(file.read(at, (int) Math.min(REREAD_BYTES, sizeBytes - at)));
            }
        }
        FileId id = hasher.finish();
        file.write(sizeBytes, hasher.hashList());
        file.sync();
        return id;
    }

    @Override
    public void close() {
        try (file) {
            disk.delete(name);
        }
    }
}
