package tideline.lab.bench;

import tideline.lab.fleet.Api;
import tideline.lab.fleet.LinkProxy;
import tideline.lab.fleet.ReplicaProcess;

/** A train's replica, and its link to its depot. */
record Train(int number, ReplicaProcess replica, LinkProxy link) {
    static String nameOf(int number) {
        return "train-" + number;
    }

    Api api() {
        return replica.api();
    }

    /** Both ways, with TLS and handshakes. */
    long linkBytes() {
        return link.bytes();
    }
}
