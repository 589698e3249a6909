package tideline.log;

import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tideline.base.bytes.ByteReader;
import tideline.base.bytes.ByteWriter;
import tideline.base.disk.Disk;
import tideline.base.disk.DiskFullException;
import tideline.clock.ClockMap;
import tideline.clock.Tag;
import tideline.record.block.Block;

/**
 * A file beside the open segment that says which writes it holds. Without it, a segment that has lost its end looks like
 * one whose last commit never finished, and nothing says what a gap in it held. For one thread at a time.
 *
 * <p>A frame is written after the fsync that it speaks of, so each is true by itself, for good. So no commit waits for
 * this file, and no failure to write it matters: it then only says less.
 *
 * <pre>segment  first offset  end offset  the last write of each clock between them</pre>
 *
 * <p>The first frame starts at offset 0, and stands for all the log so far.
 */
final class OpenSpans implements AutoCloseable {
    static final String NAME = "open-spans";

    private static final long SALT = -2;

    /**
     * What the file says.
     *
     * @param writes these were durable in the log. They are all its writes up to {@code offset} in {@code segment}.
     * @param commits what each frame adds, in order and with none left out, from the start of that segment to that offset
     */
    record Account(ClockMap writes, long segment, long offset, List<ClockMap> commits, boolean wasRefused) {
        /** All the log's writes up to the end of some commit that is no earlier than this block's. Usually that is its own. */
        Optional<ClockMap> through(Block block) {
            Tag last = block.ranges().lastTags().getFirst();
            List<Tag> tags = new ArrayList<>();
            for (ClockMap commit : commits) {
                tags.addAll(commit.heads());
                if (commit.headTick(last.clock()) >= last.tick()) {
                    return Optional.of(ClockMap.of(tags));
                }
            }
            return Optional.empty();
        }

        /** How much of a segment it accounts for. */
        long bytesOf(long number) {
            return number < segment ? Long.MAX_VALUE : number == segment ? offset : 0;
        }
    }

    private final Disk disk;
    private Disk.@Nullable File file;

    /** 0 while the file has missed something, and must be begun anew. */
    private long end;

    private boolean isSynced = true;

    /** Whether it has met an error since the last {@link #sync}, so that each commit should not meet another. */
    private boolean hasFailed;

    OpenSpans(Disk disk) {
        this.disk = disk;
    }

    static Account read(Disk disk) {
        Map<Long, Tag> lastTags = new HashMap<>();
        List<ClockMap> commits = new ArrayList<>();
        long segment = 0;
        long offset = 0;
        try (TolerantFile file = new TolerantFile(disk, NAME)) {
            for (var frames = new LogFrameReader(file, SALT, 0); frames.search() instanceof LogFrame frame; ) {
                ByteReader in = new ByteReader(frame.payload());
                long number = in.varLong();
                long from = in.varLong();
                long until = in.varLong();
                ClockMap writes = ClockMap.readFrom(in);
                for (Tag tag : writes.heads()) {
                    lastTags.merge(tag.clock(), tag, (one, other) -> one.tick() > other.tick() ? one : other);
                }
                if (number > segment ? from == 0 : number == segment && from <= offset && until > offset) {
                    if (number > segment) {
                        commits.clear();
                    }
                    commits.add(writes);
                    segment = number;
                    offset = until;
                }
            }
            return new Account(ClockMap.of(lastTags.values()), segment, offset, commits, file.wasRefused());
        }
    }

    /** For a segment that has just been begun or recovered. */
    void begin(Segment open) {
        attempt(() -> {
            boolean isNew = file == null;
            Disk.File spans = file == null ? disk.open(NAME) : file;
            file = spans;
            end = 0;
            append(spans, open, 0, open.after());
            spans.truncate(end);
            if (isNew) {
                disk.syncFolder();
            }
        });
    }

    /** For a commit that has been synced, and that began at this offset. */
    void note(Segment grown, long offset, List<Block> blocks) {
        if (end > 0 && file instanceof Disk.File spans) {
            List<Tag> tags = new ArrayList<>();
            blocks.forEach(block -> tags.addAll(block.ranges().lastTags()));
            attempt(() -> append(spans, grown, offset, ClockMap.of(tags)));
        }
        if (end == 0 && !hasFailed) {
            begin(grown);
        }
    }

    /** About twice a second. */
    void sync(Segment open) {
        if (hasFailed) {
            hasFailed = false;
            begin(open);
        }
        if (!isSynced && file instanceof Disk.File spans) {
            isSynced = true;
            attempt(spans::sync);
        }
    }

    @Override
    public void close() {
        if (file != null) {
            file.close();
        }
    }

    private void append(Disk.File spans, Segment segment, long offset, ClockMap writes) {
        ByteWriter payload =
                new ByteWriter().varLong(segment.number()).varLong(offset).varLong(segment.sizeBytes());
        writes.writeTo(payload);
        ByteWriter out = new ByteWriter(LogFrame.HEADER_BYTES + payload.size());
        new LogFrame(LogFrame.Kind.DATA, 0, payload.toBytes()).writeTo(out, SALT, end);
        spans.write(end, out.buffer());
        end += out.size();
        isSynced = false;
    }

    private void attempt(Runnable change) {
        try {
            change.run();
        } catch (DiskFullException _) {
            end = 0;
        } catch (UncheckedIOException _) {
            end = 0;
            hasFailed = true;
            abandonFile();
        }
    }

    /** Its sector may be bad. And one that is out of date would pass for a whole account of a log that has lost its end. */
    private void abandonFile() {
        try (Disk.File _ = file) {
            file = null;
            disk.delete(NAME);
        } catch (UncheckedIOException | DiskFullException _) {
            // If the device has failed, the next commit will say so.
        }
    }
}
