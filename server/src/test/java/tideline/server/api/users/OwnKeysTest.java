package tideline.server.api.users;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import tideline.base.disk.FileDisk;
import tideline.server.TestServer.Answer;
import tideline.sync.commit.IdempotencyRecord;
import tideline.sync.commit.IdempotencyRecordFile;
import tideline.sync.commit.IdempotencyRecordFrames;

/** An idempotency key stands for one user's own lines, and for no other user's and none of history's entries. */
class OwnKeysTest {
    private static final String KEPT_MILLIS = "Tideline-Keys-Kept-Millis";
    private static final String RIGHTS = "{'write':['defects','notes']}";

    enum Meanwhile {
        NOTHING,
        RESTART,
        UPGRADE
    }

    @TempDir
    Path dir;

    private TokenHolder depot;
    private TokenHolder ann;
    private TokenHolder bob;
    private String mark;

    @BeforeEach
    void start() throws Exception {
        depot = TokenHolder.adminOf(TokenHolder.start(dir, "depot-1"));
        depot.put("/v1/collections/defects", "{'history':true}").expect(200);
        ann = depot.makeUser("ann", RIGHTS);
        bob = depot.makeUser("bob", RIGHTS);
        mark = ann.call("POST", "/v1/deliveries", "{}").json().get("mark").asText();
    }

    @AfterEach
    void stop() {
        depot.replica().close();
    }

    @ParameterizedTest
    @EnumSource
    void eachLineKeepsItsTagThoughTheRulesChange(Meanwhile meanwhile) throws Exception {
        List<String> batches = List.of("defects", "defects defects", "notes", "notes defects defects notes notes");
        var first = new JsonNode[batches.size()];
        for (int i = 0; i < first.length; i++) {
            first[i] = send(ann, "k" + i, batches.get(i)).expect(200).json().get("tags");
        }
        depot.put("/v1/collections/defects", "{}").expect(200);
        depot.put("/v1/collections/notes", "{'history':true}").expect(200);
        pass(meanwhile);

        for (int i = 0; i < first.length; i++) {
            assertEquals(first[i], fateOf(ann, "k" + i).get("tags"));
            assertEquals(first[i], send(ann, "k" + i, batches.get(i)).json().get("tags"));
        }
    }

    @ParameterizedTest
    @EnumSource
    void anotherUsersKeyIsUnsaved(Meanwhile meanwhile) throws Exception {
        JsonNode anns = send(ann, "k", "notes").expect(200).json().get("tags");
        pass(meanwhile);

        assertEquals("unsaved", fateOf(bob, "k").get("fate").asText());
        assertEquals("unsaved", fateOf(depot, "k").get("fate").asText());
        JsonNode bobs = send(bob, "k", "notes").expect(200).json().get("tags");
        assertNotEquals(anns, bobs);
        assertEquals(bobs, fateOf(bob, "k").get("tags"));
        assertEquals(anns, fateOf(ann, "k").get("tags"));
    }

    @Test
    void aRefusalVouchesForAKeyThatOnlyAnotherUserHasUsedUnlessItsOwnUserIsUnknown() throws Exception {
        send(ann, "k", "notes").expect(200);

        assertNotEquals("0", send(bob, "k", "secrets").expect(403).header(KEPT_MILLIS));
        assertEquals("0", send(ann, "k", "secrets").expect(403).header(KEPT_MILLIS));
        assertEquals(
                "0",
                send(new TokenHolder(depot.replica(), "garbled"), "k", "notes")
                        .expect(401)
                        .header(KEPT_MILLIS));
    }

    private void pass(Meanwhile meanwhile) throws Exception {
        if (meanwhile == Meanwhile.NOTHING) {
            return;
        }
        depot.replica().close();
        if (meanwhile == Meanwhile.UPGRADE) {
            cutKeysToThoseOfRelease050();
        }
        depot = depot.at(TokenHolder.start(dir, "depot-1"));
        ann = ann.at(depot.replica());
        bob = bob.at(depot.replica());
        depot.await("current");
    }

    private void cutKeysToThoseOfRelease050() {
        var log = new FileDisk(dir.resolve("depot-1/log"));
        List<IdempotencyRecord> cut = new IdempotencyRecordFile(log, _ -> true)
                .readKept().stream()
                        .map(kept -> new IdempotencyRecord(kept.key().split("@", -1)[0], kept.clock(), kept.runs()))
                        .toList();
        log.list().stream().filter(name -> name.startsWith("receipts")).forEach(log::delete);
        log.replace("receipts", IdempotencyRecordFrames.framed(List.of(IdempotencyRecordFrames.Frame.of(cut))));
    }

    private static Answer send(TokenHolder user, String key, String collections) throws Exception {
        var lines = new StringBuilder();
        for (String collection : collections.split(" ", -1)) {
            lines.append("{'op':'put','collection':'%s','id':'%d','body':{}}\n".formatted(collection, lines.length()));
        }
        return user.call("POST", "/v1/batch", lines.toString(), "Idempotency-Key", key);
    }

    private JsonNode fateOf(TokenHolder user, String key) throws Exception {
        return user.call("POST", "/v1/deliveries", "{'keys':[{'key':'%s','mark':'%s'}]}".formatted(key, mark))
                .expect(200)
                .json()
                .at("/keys/0");
    }
}
