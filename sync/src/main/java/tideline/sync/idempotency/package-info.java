/** Keeps copies of a replica's idempotency records at its peers, so that it knows a retry even after its disk has been replaced. */
package tideline.sync.idempotency;
