package tideline.lab.example;

import static org.junit.jupiter.api.Assertions.assertLinesMatch;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class CrewInTunnelIT {
    @Test
    @Timeout(180)
    void theExampleTellsItsStory() throws Exception {
        var story = new StringWriter();

        new CrewInTunnel(new PrintWriter(story)).call();

        assertLinesMatch("""
                >> the tunnel >>
                All three are saved on the train. Does a depot have them? false
                >> the way out >>
                  PATCH D1 {"severity":5} from train-1
                  PUT D2 .* from train-1
                  PUT D3 .* from train-1
                >> the conflict >>
                  but train-1 said severity 5
                The office settles on the worst, 5.
                The crew reads Defect[kind=crack, severity=5, status=scheduled], with 0 conflicts.
                """.lines(), story.toString().lines());
    }
}
