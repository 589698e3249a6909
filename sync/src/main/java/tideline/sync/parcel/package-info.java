/** Passes parcels from one outbox to another, and admits them to the log once their needs are held. */
package tideline.sync.parcel;
