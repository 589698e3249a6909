package tideline.simulator.scripted.scope;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.RepeatedTest;
import tideline.base.bytes.ByteReader;
import tideline.record.Edit;
import tideline.record.Field;
import tideline.record.Key;
import tideline.record.Merge;
import tideline.record.Op;
import tideline.record.block.Block;
import tideline.record.block.Dictionary;
import tideline.record.range.RangeSet;
import tideline.record.run.Run;
import tideline.simulator.world.Machine;
import tideline.sync.link.GrantGate;
import tideline.sync.model.Role;
import tideline.sync.slice.SliceCodec;
import tideline.sync.wire.Codec;
import tideline.sync.wire.Message;
import tideline.sync.wire.ParcelMessage;

/** Searches every byte that depots send a train, and all that those bytes unpack to, for a word that lies outside a grant. */
class GrantLeakTest extends RangeScript {
    private static final String SECRET = "zebrafish";

    /** For each train, the kinds of message that have brought it the word. */
    private final Map<Machine, Set<Class<?>>> leaks = new HashMap<>();

    private final Set<Class<?>> sentToHolder = new HashSet<>();
    private final Map<List<Object>, SliceCodec> streams = new HashMap<>();
    private final List<Dictionary> dictionaries = new ArrayList<>();

    @RepeatedTest(SEEDS)
    void noMessageBringsAHolderAKeyOrValueFromOutsideItsGrant() {
        fleet.issueCertificates();
        fleet.reclaimAfter(20_000);
        fleet.prepareSnapshots(true);
        fleet.tune(TUNING.withScrubRate(100_000));
        startDepots();
        train = fleet.addTrain("train-1", "depot-1");
        train.grant(NARROW);
        // This train shows that the search can find the word in each kind of message that carries records.
        Machine trusted = fleet.addScopedTrain("train-2", RangeSet.parse(List.of("defects")), "depot-1");
        fleet.network().eavesdrop(this::search);
        keepWriting(depot, otherDepot);
        keepWritingSecrets();

        fleet.runFor(ofSeconds(15));
        keepInTunnel(ofSeconds(15), train, trusted);
        fleet.runFor(ofSeconds(10));
        Runnable rejoin = fleet.network().separate(depot, otherDepot);
        fleet.runFor(ofSeconds(15));
        rejoin.run();
        keepInTunnel(BEYOND_RETENTION, train, trusted);
        fleet.runFor(ofSeconds(10));
        train.grant(WIDE);
        runUntilCurrentWith(WIDE);
        fleet.runFor(ofSeconds(10));

        assertEquals(Set.of(), leaks.getOrDefault(train, Set.of()));
        assertTrue(
                sentToHolder.containsAll(Set.of(Message.Writes.class, Message.Chunk.class, Message.RangeDigest.class)));
        assertTrue(
                leaks.get(trusted)
                        .containsAll(Set.of(
                                Message.Writes.class,
                                Message.Chunk.class,
                                Message.KeyReached.class,
                                ParcelMessage.Offer.class)),
                leaks::toString);
    }

    @RepeatedTest(1)
    void aKindOfMessageThatTheGateDoesNotListIsWithheld() {
        assertFalse(GrantGate.allows(new Message.ReportsHeld(List.of()), WIDE, NARROW));
        assertFalse(GrantGate.allows(new Message.Chunk(1, 1, new byte[0]), NARROW, WIDE));
        assertFalse(GrantGate.allows(new Message.RangeDigest(new Key("defects", "D2"), 0, List.of()), NARROW, NARROW));
    }

    @RepeatedTest(SEEDS)
    void aWriteOutsideTheGrantReachesNoDepotsLogOrOutbox() {
        fleet.issueCertificates();
        startDepots();
        train = fleet.addTrain("train-1", "depot-1");
        train.grant(NARROW);
        runUntilCurrentWith(NARROW);
        save(train, Op.PUT, Merge.LATEST, "outside", Field.of("a", "1"));
        fleet.runFor(ofSeconds(30));
        assertNull(read(depot, "outside"));
        assertEquals(0, depot.status().outbox().parkedWrites());
    }

    private void keepWritingSecrets() {
        List<Field> fields = List.of(Field.of(SECRET, "\"a " + SECRET + " again\""));
        fleet.clients()
                .write(
                        depot,
                        Stream.of(
                                        new Key("defects", "D0" + SECRET),
                                        new Key("defects", "D4" + SECRET),
                                        new Key(SECRET, "D1"),
                                        new Key(Key.USERS, SECRET),
                                        new Key("tideline-indexes", SECRET + "/by-a"))
                                .map(key -> new Edit(Op.PATCH, Merge.LATEST, key, fields, List.of()))
                                .toList());
        fleet.timeline().after(1_000, this::keepWritingSecrets);
    }

    private void search(Machine from, Machine to, Message message) {
        if (to.settings().role() != Role.TRAIN) {
            return;
        }
        var text = new StringBuilder();
        Stream.of(new Codec().encode(message)).forEach(part -> text.append(new String(part, ISO_8859_1)));
        switch (message) {
            case Message.VerdictReply reply -> streams.put(List.of(from, to, reply.stream()), new SliceCodec());
            case Message.Writes writes
            when !writes.blocks().isEmpty() -> {
                Run slice = streams.get(List.of(from, to, writes.stream())).decode(writes.blocks(), dictionaries);
                dictionaries.add(slice.dictionary());
                assertTrue(to != train || slice.dictionary().hash().equals(Dictionary.EMPTY.hash()));
                IntStream.range(0, slice.head().sections().size())
                        .mapToObj(slice::rows)
                        .flatMap(List::stream)
                        .forEach(row -> text.append(row.write()));
            }
            case ParcelMessage.Offer offer ->
                offer.parcels()
                        .forEach(parcel -> text.append(new ByteReader(parcel, 1, parcel.length - 1)
                                .list(in -> Block.parse(in.sized()).writes())));
            default -> {}
        }
        if (to == train) {
            sentToHolder.add(message.getClass());
        }
        if (text.indexOf(SECRET) >= 0) {
            leaks.computeIfAbsent(to, _ -> new HashSet<>()).add(message.getClass());
        }
    }
}
