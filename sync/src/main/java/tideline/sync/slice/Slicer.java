package tideline.sync.slice;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import tideline.log.LogRead;
import tideline.record.block.Block;
import tideline.record.block.Blocks;
import tideline.record.block.HeaderCoder;
import tideline.record.block.RowFilter;
import tideline.sync.delta.SliceSource;
import tideline.sync.host.Environment;
import tideline.sync.model.ProtocolVersions;
import tideline.sync.slice.SliceWorkers.Growth;
import tideline.sync.slice.SliceWorkers.Place;
import tideline.sync.wire.Peer;

/**
 * Filters the log for one stream. A message is made in {@link Round}s, each of which reads a few blocks and filters them side
 * by side, until there are enough rows to pack well. Where the {@link RangeIndex} has the stretch, an {@link IndexedMessage} is made instead.
 */
final class Slicer implements SliceSource {
    /** The first message is this share of a usual one, and each next is twice as large. A link that soon breaks still gets some. */
    private static final int FIRST_ONE_IN = 32;

    /** However small the scope, the peer hears of progress after so many usual reads. */
    private static final int MOST_READS = 32;

    /** A job filters at least this share of the shortest backlog, so that a live slice is usually one job. */
    private static final int JOBS_TO_A_BACKLOG = 3;

    /** A round's rows take at most this share of the room, since the oldest message may go beyond the room by one round. */
    private static final int ROOM_ONE_IN = 2;

    /** How much more a row takes on the heap than in a slice. */
    private static final int UNPACKED_GROWTH = 12;

    /** More would only make the rounds, and so the slices, uneven. */
    private static final int MOST_THREADS_A_ROUND = 6;

    private static final double FIRST_SHARE_OF_BYTES = 0.1;

    private final Environment env;
    private final RowFilter filter;
    private final SettlingWait settling;
    private final SliceWorkers live;
    private final SliceWorkers backlogs;
    private final RangeIndex index;
    private final Runnable onClose;
    private final HeaderCoder coder = new HeaderCoder();
    private final PackingChoice packing;
    private final boolean mustPack;
    private int messageBytes;
    private double shareOfBytes = FIRST_SHARE_OF_BYTES;
    private volatile boolean closed;

    /** Since it was last live. It then needs the log only for its last stretch, and waits for no other stream. */
    private boolean hasUsedIndex;

    Slicer(
            Environment env,
            Peer peer,
            SettlingWait settling,
            SliceWorkers live,
            SliceWorkers backlogs,
            RangeIndex index,
            Runnable onClose) {
        this.index = index;
        this.onClose = onClose;
        this.env = env;
        this.settling = settling;
        this.live = live;
        this.backlogs = backlogs;
        filter = RowFilter.of(peer.scope());
        mustPack = peer.version() < ProtocolVersions.SPLIT_SLICES;
        packing = new PackingChoice(env.tuning().readBytes());
        messageBytes = Math.ceilDiv(env.tuning().readBytes(), FIRST_ONE_IN);
    }

    @Override
    public void read(Wanted wanted, Consumer<Outcome> then) {
        long mostBytes = Math.min(wanted.mostBytes(), messageBytes);
        messageBytes = Math.min(2 * messageBytes, env.tuning().readBytes());
        hasUsedIndex &= wanted.isBacklog();
        Runnable fromLog = () -> new Message(wanted, mostBytes, then).startRound();
        if (!isIndexed(wanted, wanted.from())) {
            fromLog.run();
            return;
        }
        boolean packs = mustPack || packing.packs(wanted.flow(), backlogs.hasThreadToSpare(), env.nowMillis());
        backlogs.countPackers(packs ? 1 : 0);
        long askedMillis = env.nowMillis();
        backlogs.run(
                new Place(wanted.from(), false),
                () -> IndexedMessage.of(index, filter, wanted, mostBytes, packs, settling::isSettled),
                made -> {
                    if (packs) {
                        backlogs.countPackers(-1);
                        packing.notePacked(made.storedBytes(), askedMillis, env.nowMillis());
                    }
                    hasUsedIndex = made.through() > wanted.from();
                    if (hasUsedIndex) {
                        noteIndexed(made.slices(), wanted.from());
                        then.accept(new Sliced(wanted, made.slices(), made.through(), made.through(), false));
                    } else {
                        fromLog.run();
                    }
                });
    }

    @Override
    public byte[] forWire(Block block) {
        return block.isSparse() ? coder.abridge(block) : block.bytes();
    }

    @Override
    public double shareOfBytes() {
        return shareOfBytes;
    }

    @Override
    public void close() {
        if (!closed) {
            closed = true;
            onClose.run();
        }
    }

    /** Only the log says that a position is gone. Live streams share their decoding, and so need no index. */
    private boolean isIndexed(Wanted wanted, long position) {
        return wanted.isBacklog() && position >= env.log().extent().start() && index.holding(position) != null;
    }

    private Place placeAt(long position) {
        return new Place(position, !hasUsedIndex);
    }

    private void noteIndexed(List<Block> slices, long from) {
        long writes = Blocks.writeCount(slices);
        env.counters().writesFromIndex += writes;
        if (writes > 0) {
            noteShare(Blocks.sizeBytes(slices) / (writes * env.log().bytesPerWriteFrom(from)));
        }
    }

    private void noteShare(double latest) {
        shareOfBytes = Math.clamp((shareOfBytes + latest) / 2, 1.0 / MOST_READS, 1);
    }

    /** On a worker. */
    private List<Piece> filter(List<LackedWrites> some, SliceWorkers workers) {
        return some.stream()
                .takeWhile(_ -> !closed)
                .map(lacked -> Piece.of(lacked, workers.decoded(lacked.block()), filter))
                .toList();
    }

    /** One that is being made. */
    private final class Message {
        private final Wanted wanted;
        private final Consumer<Outcome> then;
        private final SliceWorkers workers;
        private final SliceWorkers.Holding holding;
        private final long mostBytes;
        private final List<Piece> pieces = new ArrayList<>();
        private long through;
        private long reach;
        private long logBytes;
        private double packedBytes;

        Message(Wanted wanted, long mostBytes, Consumer<Outcome> then) {
            this.wanted = wanted;
            workers = wanted.isBacklog() ? backlogs : live;
            holding = workers.beginMessage();
            this.then = outcome -> {
                holding.release();
                then.accept(outcome);
            };
            this.mostBytes = mostBytes;
            through = wanted.from();
            reach = through;
        }

        void startRound() {
            long from = through;
            // Half of a usual read is about one of the log's largest blocks.
            double bytesForAllThreads = Math.min(workers.threads(), MOST_THREADS_A_ROUND)
                    * (env.tuning().readBytes() / 2.0);
            int bytes = (int) Math.ceil(Math.min(bytesForAllThreads, (mostBytes - packedBytes) / shareOfBytes));
            Supplier<LogRead> read = wanted.log().from(from, bytes);
            long mostRawBytes = workers.roomBytes() / ROOM_ONE_IN;
            workers.runReading(
                    placeAt(from),
                    new Growth(holding, bytes),
                    () -> Round.of(read.get(), from, mostRawBytes, wanted.held(), settling::isSettled, env.log()),
                    this::onRead);
        }

        private void onRead(Round round) {
            holding.add(round.logBytes());
            List<List<LackedWrites>> jobs = round.inJobsOf(env.tuning().liveWrites() / JOBS_TO_A_BACKLOG);
            List<List<Piece>> done = new ArrayList<>(Collections.nCopies(jobs.size(), List.of()));
            int[] left = {jobs.size()};
            long position = through;
            for (int i = 0; i < jobs.size(); i++) {
                int job = i;
                var growth = new Growth(holding, Round.rawBytesOf(jobs.get(job)));
                workers.runDecoding(placeAt(position), growth, () -> filter(jobs.get(job), workers), filtered -> {
                    holding.add(filtered.stream().mapToLong(Piece::heapBytes).sum());
                    done.set(job, filtered);
                    if (--left[0] == 0) {
                        onFiltered(round, done.stream().flatMap(List::stream).toList());
                    }
                });
                position += jobs.get(job).stream()
                        .mapToLong(lacked -> lacked.block().writeCount())
                        .sum();
            }
            if (jobs.isEmpty()) {
                onFiltered(round, List.of());
            }
        }

        private void onFiltered(Round round, List<Piece> more) {
            holding.add(-round.logBytes());
            pieces.addAll(more);
            through = round.through();
            reach = Math.max(reach, round.reach());
            logBytes += more.stream().mapToLong(Piece::logBytes).sum();
            packedBytes += more.stream().mapToDouble(Piece::packedBytes).sum();
            if (pieces.isEmpty() || closed) {
                then.accept(withoutSlices(round));
            } else if (round.isCutShort() || through >= wanted.end() || isFullAfter(more) || hasReachedIndex()) {
                pack(round.unsettled() != null);
            } else {
                startRound();
            }
        }

        private boolean isFullAfter(List<Piece> lastRound) {
            return packedBytes >= mostBytes
                    || packedBytes * UNPACKED_GROWTH * workers.messages() >= workers.roomBytes()
                    || workers.isFull()
                    || logBytes >= (long) MOST_READS * env.tuning().readBytes()
                    || !Piece.fitOneBlock(
                            Stream.concat(pieces.stream(), lastRound.stream()).toList());
        }

        /** A scope that is too wide for the index stays with the log for a whole message. */
        private boolean hasReachedIndex() {
            return !isIndexed(wanted, wanted.from()) && isIndexed(wanted, through);
        }

        private Outcome withoutSlices(Round round) {
            if (round.failure() instanceof LogRead failure) {
                return new Unreadable(wanted, failure);
            }
            return round.unsettled() instanceof LackedWrites next && settling.isInVain(next)
                    ? new Unsliceable(wanted)
                    : new Sliced(wanted, List.of(), through, reach, round.unsettled() != null);
        }

        private void pack(boolean isHeldUp) {
            noteShare(packedBytes / logBytes);
            workers.run(
                    placeAt(wanted.from()),
                    () -> Piece.pack(pieces),
                    slices -> then.accept(new Sliced(wanted, slices, through, reach, isHeldUp)));
        }
    }
}
