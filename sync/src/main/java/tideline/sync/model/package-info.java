/** The values that go into a replica and come out of it: settings, status and events. */
package tideline.sync.model;
