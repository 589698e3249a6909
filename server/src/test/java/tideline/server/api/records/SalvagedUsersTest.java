package tideline.server.api.records;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;
import tideline.record.Edit;
import tideline.record.Key;
import tideline.record.Merge;

class SalvagedUsersTest {
    @Test
    void aSalvagedLineMayChangeAUserAndKeepsItsOwnAuthor() {
        String line =
                "{'op':'salvaged-patch','collection':'_users','id':'user:ann','merge':'latest','body':{'removal:1':true},"
                        + "'written_by':'root','salvaged':{'tag':'x:0123456789abcdef:1','stamp':'1'}}";

        Edit edit = BatchParser.parse(
                        line.replace('\'', '"').getBytes(UTF_8),
                        Merge.KEEP,
                        new UpdateParser(_ -> {}),
                        new BatchPlaces())
                .getFirst();

        assertEquals(new Key(Key.USERS, "user:ann"), edit.key());
        assertEquals("root", edit.author());
    }
}
