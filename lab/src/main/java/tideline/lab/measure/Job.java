package tideline.lab.measure;

import java.io.IOException;

/** Work that talks to replicas or waits for them, as nearly all in the lab does. */
public interface Job {
    void run() throws IOException, InterruptedException;
}
