package tideline.lab.flood;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.node.ObjectNode;

/**
 * One place in one call where a client can put something.
 *
 * @param request a sound request, as {@code {"path":{},"query":{},"header":{},"body":…}}
 * @param place within that
 * @param waitFor what the call can be told to wait for and never get, or empty if it cannot wait
 */
record Input(String method, String path, String mediaType, ObjectNode request, JsonPointer place, String waitFor) {
    @Override
    public String toString() {
        return method + " " + path + " at " + place;
    }
}
