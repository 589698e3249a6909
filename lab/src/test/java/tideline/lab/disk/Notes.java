package tideline.lab.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import tideline.lab.fleet.Api;

/** Writes records that do not compress, and remembers what became of each. */
final class Notes {
    private final Random random = new Random();
    private final Map<String, String> saved = new LinkedHashMap<>();
    private final List<String> refused = new ArrayList<>();
    private int count;

    /** Returns the answer's status. */
    int write(Api replica, int sizeBytes) throws IOException, InterruptedException {
        byte[] noise = new byte[sizeBytes];
        random.nextBytes(noise);
        String path = "/v1/records/notes/" + count++;
        String text = HexFormat.of().formatHex(noise);
        int status = replica.send("PUT", path, ("{\"text\":\"" + text + "\"}").getBytes(UTF_8))
                .status();
        if (status == 200) {
            saved.put(path, text);
        } else {
            refused.add(path);
        }
        return status;
    }

    void write(Api replica, int records, int sizeBytes) throws IOException, InterruptedException {
        for (int i = 0; i < records; i++) {
            assertEquals(200, write(replica, sizeBytes));
        }
    }

    /** Every acknowledged write is there, and no refused one. */
    void assertAllOn(Api replica) throws IOException, InterruptedException {
        for (var note : saved.entrySet()) {
            assertEquals(
                    note.getValue(),
                    replica.allowingPartial()
                            .get(note.getKey())
                            .json()
                            .at("/body/text")
                            .asText());
        }
        for (String path : refused) {
            assertEquals(404, replica.get(path).status());
        }
    }
}
