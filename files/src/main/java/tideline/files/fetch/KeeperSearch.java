package tideline.files.fetch;

import java.util.List;
import java.util.function.Consumer;
import tideline.files.content.FileId;
import tideline.files.host.FileEnvironment;
import tideline.files.link.DepotRanking;
import tideline.files.link.FileAddress;
import tideline.files.link.FileQuestion;
import tideline.files.link.FileReply.Outcome;
import tideline.files.link.FileRouter;

/** Finds out whether one of the depots that should keep a file has all of it. It moves no bytes. On the loop. */
public final class KeeperSearch {
    private KeeperSearch() {}

    public static void run(FileEnvironment env, FileRouter router, FileId id, Consumer<Boolean> then) {
        List<String> keepers = DepotRanking.of(id.group(), env.replica().depots()).stream()
                .limit(env.settings().copies())
                .toList();
        int[] awaited = {keepers.size()};
        if (keepers.isEmpty()) {
            then.accept(false);
        }
        for (String keeper : keepers) {
            router.ask(FileAddress.of(keeper), new FileQuestion.Locate(id), reply -> {
                boolean isHeld = reply.outcome() == Outcome.HELD;
                if (awaited[0] > 0 && (isHeld || awaited[0] == 1)) {
                    awaited[0] = 0;
                    then.accept(isHeld);
                } else {
                    awaited[0]--;
                }
            });
        }
    }
}
