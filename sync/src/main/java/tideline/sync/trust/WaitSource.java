package tideline.sync.trust;

import java.util.function.Consumer;
import tideline.sync.model.Wait;

/** Tells the status which waits for signatures have lasted on one link. */
interface WaitSource {
    void listWaits(Consumer<Wait> waits);
}
