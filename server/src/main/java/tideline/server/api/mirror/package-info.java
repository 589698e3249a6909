/** {@code POST /v1/sync}, which keeps a client's copy of some ranges equal to the replica's records. */
package tideline.server.api.mirror;
