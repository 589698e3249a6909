package tideline.sync.state;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tideline.sync.model.ReplicaState;
import tideline.sync.model.Role;
import tideline.sync.state.FreshnessFacts.Backlog;
import tideline.sync.state.FreshnessFacts.Depot;

class FreshnessRulesTest {
    /** Each linked depot was last heard at 0, is sound unless its words say otherwise, and is parted from the next by a slash. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            # role | the replica     | its linked depots        | at ms | state       | the first wait says
            train  | -               | sound                    | 0     | current     | -
            train  | -               | sound                    | 9999  | current     | -
            train  | -               | sound                    | 10000 | offline     | no depot is answering
            train  | -               | -                        | 0     | offline     | no depot is answering
            train  | alone           | -                        | 99000 | current     | -
            train  | -               | announced                | 4499  | current     | -
            train  | -               | announced                | 4500  | catching-up | it is catching up with depot-1
            train  | -               | announced damaged        | 4500  | catching-up | it needs a snapshot from depot-1
            train  | -               | damaged                  | 4500  | current     | -
            train  | backlog         | sound                    | 0     | catching-up | it lacks writes that depot-9 holds
            train  | backlog         | -                        | 0     | offline     | no depot is answering
            train  | -               | behind                   | 0     | catching-up | depot-1 lacks writes
            train  | -               | restoring                | 0     | catching-up | depot-1 is restoring
            train  | -               | cut-off                  | 0     | offline     | depot-1 is cut off
            train  | -               | cut-off / sound          | 0     | current     | -
            train  | -               | unbriefed                | 0     | catching-up | it is catching up with depot-1
            train  | was-cut-off     | unbriefed                | 0     | offline     | no depot is answering
            train  | -               | sound / unbriefed        | 0     | catching-up | it is catching up with depot-2
            train  | -               | only-tags                | 0     | catching-up | it is catching up with depot-1
            depot  | -               | sound                    | 0     | current     | -
            depot  | -               | -                        | 0     | offline     | no link to the depot depot-9
            depot  | alone           | -                        | 0     | current     | -
            depot  | -               | sound / announced        | 4500  | catching-up | it is catching up with depot-2
            depot  | -               | sound / behind           | 0     | catching-up | depot-2 lacks writes
            depot  | -               | sound / unbriefed        | 0     | current     | -
            depot  | -               | unbriefed                | 0     | catching-up | it is catching up with depot-1
            depot  | was-cut-off     | unbriefed                | 0     | offline     | no link to the depot depot-9
            depot  | -               | cut-off                  | 0     | current     | -
            depot  | -               | restoring                | 0     | current     | -
            depot  | -               | restoring unlevel        | 0     | offline     | depot-1 is restoring
            depot  | all-in-reach    | restoring unlevel        | 0     | current     | -
            depot  | -               | sound / only-tags        | 0     | current     | -
            depot  | backlog         | sound                    | 0     | catching-up | it lacks writes that depot-9 holds
            """)
    void theFactsDecideTheState(String role, String replica, String depots, long atMillis, String state, String words) {
        List<String> links = depots.equals("-") ? List.of() : Arrays.asList(depots.split("/"));
        var facts = new FreshnessFacts(
                Role.valueOf(role.toUpperCase(Locale.ROOT)),
                0,
                replica.equals("was-cut-off"),
                replica.equals("alone"),
                () -> replica.equals("all-in-reach"),
                () -> List.of("depot-9"),
                replica.equals("backlog") ? List.of(new Backlog("depot-9", false)) : List.of(),
                links.stream()
                        .map(link -> depot("depot-" + (links.indexOf(link) + 1), link))
                        .toList());

        Pending worst = FreshnessRules.judge(facts).waits().stream()
                .filter(wait -> wait.fromMillis() <= atMillis)
                .min(Comparator.comparing(wait -> wait.state() != ReplicaState.OFFLINE))
                .orElse(null);

        assertEquals(state, (worst == null ? ReplicaState.CURRENT : worst.state()).toString());
        assertEquals(words, worst == null ? "-" : worst.words().get().message().substring(0, words.length()));
    }

    private static Depot depot(String name, String words) {
        return new Depot(
                name,
                !words.contains("unbriefed"),
                !words.contains("unlevel"),
                words.contains("restoring"),
                words.contains("cut-off"),
                words.contains("behind"),
                words.contains("only-tags"),
                words.contains("damaged"),
                0,
                words.contains("announced") ? 4_500 : CatchUpDeadlines.NEVER);
    }
}
