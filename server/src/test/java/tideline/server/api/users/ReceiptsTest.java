package tideline.server.api.users;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tideline.server.TestServer;
import tideline.server.TestServer.Answer;

class ReceiptsTest {
    private static final String D1 = "/v1/records/defects/D1";
    private static final String CREATE = "'op':'patch','body':{'severity':2},'if_none_match':'*'";

    private TestServer depot;
    private TokenHolder office;
    private TokenHolder ann;

    @BeforeEach
    void start(@TempDir Path dir) throws Exception {
        depot = TokenHolder.start(dir, "depot-1");
        office = TokenHolder.adminOf(depot);
        ann = office.makeUser("ann", "{'write':['defects']}");
    }

    @AfterEach
    void stop() {
        depot.close();
    }

    @Test
    void aLateCopyOfAnEditDoesNotBringADeletedRecordBack() throws Exception {
        write("tab:5", CREATE).expect(200);
        assertEquals("{\"severity\":2}", office.get(D1).json().path("body").toString());
        assertTrue(values(ann).at("/receipts/0/original").asBoolean());

        office.put(D1 + "?merge=latest", "{'severity':3}").expect(200);
        office.call("DELETE", D1, "").expect(200);
        write("tab:5", CREATE).expect(412);
        write("tab:4", CREATE).expect(412);

        office.get(D1).expect(404);
        assertEquals(5, values(ann).at("/receipts/0/sequence").asInt());
        assertFalse(values(ann).at("/receipts/0/original").asBoolean());
        write("tab:6", CREATE).expect(200);
    }

    @Test
    void aReceiptNeitherMakesNorUnmakesARecord() throws Exception {
        write("tab:1", "'op':'patch','body':{},'if_none_match':'*'").expect(200);
        assertEquals("{}", office.get(D1).json().path("body").toString());

        write("tab:2", "'op':'delete','if_match':'*'").expect(200);
        office.get(D1).expect(404);
        assertEquals("", office.get("/v1/export").text());
    }

    @Test
    void eachUserHasTheirOwnReceipts() throws Exception {
        write("tab:5", CREATE).expect(200);

        assertEquals(0, values(office).path("receipts").size());
    }

    @Test
    void aReceiptNeedsAConditionAndANumber() throws Exception {
        write("tab:1", "'op':'delete'").expect(400);
        write("tab:-1", CREATE).expect(400);
        write("", CREATE).expect(400);
        write("tab:1", CREATE + ",'merge':'latest'").expect(400);

        office.get(D1).expect(404);
    }

    private Answer write(String receipt, String members) throws Exception {
        String line = "{'collection':'defects','id':'D1'," + members + "}";
        return ann.call("POST", "/v1/batch?receipt=" + receipt, line.replace('\'', '"'));
    }

    private static JsonNode values(TokenHolder reader) throws Exception {
        return reader.get(D1 + "/values?client=tab").expect(200).json();
    }
}
