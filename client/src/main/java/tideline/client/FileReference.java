package tideline.client;

import com.fasterxml.jackson.annotation.JsonProperty;

/**
 * The value that stands for a file in a record. Give a field of your class this type, and a record that you read and put
 * back keeps its file.
 *
 * @param hash {@code sha256:} and the hash of the whole file
 */
public record FileReference(@JsonProperty("$file") String hash, long bytes, String type, String root) {}
