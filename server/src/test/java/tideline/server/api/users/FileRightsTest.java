package tideline.server.api.users;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.base.budget.Limit;
import tideline.server.TestServer;

/** Knowing a file's reference must not be enough to read its bytes. */
class FileRightsTest {
    private static final String OWN = "/v1/records/defects/D025";

    @TempDir
    Path dir;

    private TestServer depot;
    private TokenHolder admin;
    private TokenHolder ann;

    @BeforeEach
    void start() throws Exception {
        depot = TokenHolder.start(dir, "depot-1");
        admin = TokenHolder.adminOf(depot);
        ann = admin.makeUser("ann", "{'read':['manuals'],'write':['defects/D020..D039']}");
    }

    @AfterEach
    void stop() {
        depot.close();
    }

    @Test
    void aReferenceFromOutsideTheRangesCannotBeStoredInAnyWay() throws Exception {
        String secret = upload(admin, "/v1/records/defects/D040", "payroll");
        String line = "{'op':'patch','collection':'defects','id':'%s','body':{'photo':" + secret + "}}\n";

        ann.put(OWN, "{'photo':" + secret + "}").expect(403);
        ann.call("PATCH", OWN + "?merge=latest", "{'photo': \n " + secret.replace("$file", "\\u0024file") + "}")
                .expect(403);
        ann.call("POST", "/v1/batch", line.formatted("D025") + line.formatted("D026"))
                .expect(403);
        for (String nest :
                List.of("{'inside':%s}", "[%s]", "[{'\\ud83d':1},%s]", "[" + "9".repeat(999) + ",{'é':[1, %s]}]")) {
            ann.put(OWN, "{'kept':" + nest.replace("%s", secret) + "}").expect(403);
        }
        ann.put(OWN, "{'photo':" + secret + "}").expect(403);
        ann.get(OWN + "/files/photo").expect(404);
    }

    @Test
    void aUserTakesAFileBackOutOfAList() throws Exception {
        String first = upload(ann, OWN, "first");
        ann.call("PATCH", OWN, "{'earlier':[{'é😀':1, '\\ud83d':2, 'file': " + first + " }]}")
                .expect(200);
        upload(ann, OWN, "better");

        ann.call("PATCH", OWN, "{'photo':" + first + "}").expect(200);
        assertEquals("first", ann.get(OWN + "/files/photo").text());
    }

    @Test
    void aRefusalDoesNotSayWhetherTheFileExists() throws Exception {
        String real = upload(admin, "/v1/records/pay/1", "payroll");
        String madeUp = real.replace("\"bytes\":7", "\"bytes\":8");
        assertEquals(
                ann.put(OWN, "{'photo':" + real + "}").text(),
                ann.put(OWN, "{'photo':" + madeUp + "}").expect(403).text());
    }

    @Test
    void aUserKeepsAndCopiesTheFilesOfRecordsThatTheyMayRead() throws Exception {
        String photo = upload(ann, OWN, "crack");
        String manual = upload(admin, "/v1/records/manuals/welding", "weld");
        assertEquals("ann", ann.get(OWN).json().get("written_by").asText());

        ann.put(OWN, "{'photo':" + photo + ",'severity':2}").expect(200);
        ann.put("/v1/records/defects/D039", "{'a':" + photo + ",'b':" + manual + "}")
                .expect(200);
        assertEquals("crack", ann.get("/v1/records/defects/D039/files/a").text());
        assertEquals("weld", ann.get("/v1/records/defects/D039/files/b").text());
    }

    @Test
    void aResentCopyGetsItsFirstAnswerThoughTheFileHasSinceBeenRemoved() throws Exception {
        String body = "{'kept':" + upload(ann, OWN, "crack") + "}";
        String tag = ann.call("PUT", OWN, body, "Idempotency-Key", "1").tag();
        ann.call("DELETE", OWN, "").expect(200);

        assertEquals(tag, ann.call("PUT", OWN, body, "Idempotency-Key", "1").tag());
        ann.call("PUT", OWN, body, "Idempotency-Key", "2").expect(403);
    }

    @Test
    void aLargeWriteMayKeepAFileOrCopyANewUploadButNotSearchForOne() throws Exception {
        String body = "{'photo':" + upload(ann, OWN, "crack") + "}" + " ".repeat(Limit.COPYING_WRITE_BYTES.max());
        ann.put(OWN, body).expect(200);
        ann.put("/v1/records/defects/D026", body).expect(200);
        ann.call("DELETE", OWN, "").expect(200);
        ann.put("/v1/records/defects/D027", body).expect(413);
    }

    private static String upload(TokenHolder caller, String record, String content) throws Exception {
        return caller.put(record + "/files/photo", content)
                .expect(200)
                .json()
                .get("file")
                .toString();
    }
}
