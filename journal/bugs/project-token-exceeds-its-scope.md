# A project's token learned names of other projects, and outlived its revocation

**Found by.** A model that reviewed projects and did not write the code.

| How it showed | Cause | Fix |
|---|---|---|
| A backup request waited for its volume, its token was revoked, and the job still started. | Work on a backup target runs in its own task, which did not have the token. | That task checks the token in each call to the rules, and the result is withheld too. |
| `GET .../backups?limit=1` returned an empty page, with another project's backup id as its cursor. | The page was cut before it was filtered. | The page is filled with visible backups first. |
| The `reason` of an administrator's unfinished clone into a project named its source in another. | The message used the source's name. | It says "another project". |
| `GET /v1/volumes?after=db` listed all of a token's volumes or none, depending on the project's name. | The token sees short names, but `after` was compared with full ones. | The server qualifies `after` like any other name. |

**Tests.** `revocation_ends_a_backup_request_that_waits_for_its_volume`,
`pages_of_a_token_follow_its_own_names_and_name_no_other_backup` and
`unfinished_clone_does_not_name_its_source_in_another_project` failed on the old code.

**Cost and limits.** A job that has started before the revocation continues. A project's list of backups reads the
descriptions of other projects' backups in batches of 1,000 until its page is full. An image's `clone_count` includes the
volumes that an administrator has created from it in other projects.
