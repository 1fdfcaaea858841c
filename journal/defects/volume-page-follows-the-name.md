# A volume's page showed another volume after a rename

**Found by** a tester, which is a model, in a browser.

**Symptom.** After a restore had given the name `orders` to another volume, the open page showed that volume under the same title.

**Cause.** The page asked only by name.

**Fix.** Links carry the volume's id, and an address without one gets the id of the first reply. The page finds the current name with the new filter `volume_id` of `GET /v1/volumes`,
and states a rename, a retention or a deletion.

**Cost.** One more request for each poll of that page.

**Test.** `test_page_of_a_volume_follows_it_through_a_rename_and_a_deletion`.
