package tideline.lab.bench.storm;

import java.io.IOException;
import tideline.lab.fleet.ReplicaProcess;

/** What happens to the trains' own depot at the peak. It lasts until every train is current. */
enum DepotFault {
    NONE,
    /** The process dies, and its connections close. */
    KILL,
    /** The process stops, and its connections stay open. */
    FREEZE;

    void strike(ReplicaProcess depot) throws IOException, InterruptedException {
        switch (this) {
            case NONE -> {}
            case KILL -> depot.kill();
            case FREEZE -> depot.pause();
        }
    }

    void end(ReplicaProcess depot) throws IOException, InterruptedException {
        switch (this) {
            case NONE -> {}
            case KILL -> depot.start();
            case FREEZE -> depot.resume();
        }
    }
}
