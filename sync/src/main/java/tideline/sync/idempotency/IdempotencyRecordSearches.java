package tideline.sync.idempotency;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import tideline.sync.host.Environment;
import tideline.sync.host.Lane;
import tideline.sync.wire.IdempotencyRecordMessage;
import tideline.sync.wire.IdempotencyRecordMessage.IdempotencyRecordsReturned;
import tideline.sync.wire.IdempotencyRecordMessage.IdempotencyRecordsWanted;

/**
 * Answers peers' questions for a writer's idempotency records. Any depot may have some, so a depot also asks the depots that its asker
 * does not hear, and relays their answers. Each question has a random id, by which a depot passes it on only once. A train's
 * question lasts as long as its link, and so also goes to the depots that link later. On the loop.
 */
final class IdempotencyRecordSearches {
    /** The other end of one link. */
    interface Peer {
        String name();

        boolean isDepot();

        /** Those that it hears, if both ends are depots. */
        List<String> linkedDepots();

        void send(IdempotencyRecordMessage message);
    }

    /** A question that has been forgotten only costs a second answer. */
    private static final int MOST_REMEMBERED = 10_000;

    private final Environment env;
    private final CopySaver saver;
    private final List<? extends Peer> depots;
    private final List<Search> searches = new ArrayList<>();
    private final SequencedSet<Long> passedOn = new LinkedHashSet<>();

    /** @param depots those that are linked, at any time */
    IdempotencyRecordSearches(Environment env, CopySaver saver, List<? extends Peer> depots) {
        this.env = env;
        this.saver = saver;
        this.depots = depots;
    }

    /** 0 on a train, whose depot chooses the id. */
    static long newId(Environment env) {
        return env.isDepot() ? env.host().random().nextLong() | 1 : 0;
    }

    void answer(Peer asker, IdempotencyRecordsWanted question) {
        long id = asker.isDepot() ? question.id() : newId(env);
        boolean isNew = remember(id);
        if (!isNew && question.isRelayed() && asker.isDepot()) {
            asker.send(new IdempotencyRecordsReturned(question.writer(), List.of(), question.id()));
            return;
        }
        var search = new Search(asker, question, id);
        searches.add(search);
        if (env.isDepot() && id != 0 && isNew) {
            List.copyOf(depots).forEach(search::passTo);
        }
        search.readOwnFile();
    }

    void noteLinked(Peer depot) {
        if (env.isDepot()) {
            searches.stream().filter(Search::isForATrain).toList().forEach(search -> search.passTo(depot));
        }
    }

    void noteClosed(Peer peer) {
        searches.removeIf(search -> search.asker.equals(peer));
        List.copyOf(searches).forEach(search -> search.noteLost(peer));
    }

    void relay(Peer depot, IdempotencyRecordsReturned part) {
        searches.stream()
                .filter(search -> search.awaits(depot, part))
                .toList()
                .forEach(search -> search.relay(depot, part.copies()));
    }

    /** Returns whether the id is new here. */
    private boolean remember(long id) {
        boolean isNew = passedOn.add(id);
        if (passedOn.size() > MOST_REMEMBERED) {
            passedOn.removeFirst();
        }
        return isNew;
    }

    private final class Search {
        private final Peer asker;
        private final IdempotencyRecordsWanted question;

        /** The depots whose answers are still to come, and the id under which each was asked. */
        private final Map<Peer, Long> awaited = new LinkedHashMap<>();

        /** The names of the depots that have answered in full, or that others ask. */
        private final Set<String> covered = new HashSet<>();

        private long id;
        private boolean isReading = true;

        Search(Peer asker, IdempotencyRecordsWanted question, long id) {
            this.asker = asker;
            this.question = question;
            this.id = id;
            if (!isForATrain()) {
                covered.addAll(asker.linkedDepots());
            }
            covered.add(asker.name());
            covered.add(question.writer());
        }

        boolean isForATrain() {
            return !asker.isDepot();
        }

        void passTo(Peer depot) {
            // Sending may have closed its link.
            if (!covered.contains(depot.name()) && depots.contains(depot)) {
                awaited.put(depot, id);
                depot.send(new IdempotencyRecordsWanted(question.writer(), id, !isForATrain()));
            }
        }

        void readOwnFile() {
            CopyFile file = CopyFile.of(question.writer(), env.storage().disk());
            List<IdempotencyRecordCopy> unsaved = saver.unsavedIn(file);
            env.offloadOptional(
                    Lane.BULK,
                    "reading copies of receipts",
                    () -> IdempotencyRecordCopy.latestOf(Stream.concat(file.read().stream(), unsaved.stream())
                            .toList()),
                    found -> {
                        found.orElse(unsaved).stream()
                                .map(IdempotencyRecordCopy::toBytes)
                                .gather(Gatherers.windowFixed(IdempotencyRecordMessage.MOST_IDEMPOTENCY_RECORDS))
                                .forEach(this::send);
                        isReading = false;
                        endIfAnswered();
                    });
        }

        /** An earlier build names no id, and relays nothing to a depot. */
        boolean awaits(Peer depot, IdempotencyRecordsReturned part) {
            return part.writer().equals(question.writer())
                    && awaited.get(depot) instanceof Long asked
                    && (part.id() == 0 || part.id() == asked);
        }

        void relay(Peer depot, List<byte[]> copies) {
            if (copies.isEmpty()) {
                covered.add(depot.name());
                awaited.remove(depot);
                endIfAnswered();
            } else {
                send(copies);
            }
        }

        void noteLost(Peer depot) {
            if (awaited.remove(depot) != null) {
                // The depots beyond it would not answer the same question twice.
                id = isForATrain() ? newId(env) : id;
                endIfAnswered();
            }
        }

        private void endIfAnswered() {
            if (!isReading && awaited.isEmpty()) {
                if (!isForATrain()) {
                    searches.remove(this);
                }
                send(List.of());
            }
        }

        private void send(List<byte[]> copies) {
            asker.send(new IdempotencyRecordsReturned(question.writer(), copies, question.id()));
        }
    }
}
