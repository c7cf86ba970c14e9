# U9: A busy provider hides one that has no worker

Status: fixed.

An independent tester, a model, scraped with a reader's key. In another namespace one provider had no worker while a second was busy, and the alert was never pending.

Providers that a key cannot name share one series, and the rule compared that series' chores with its batches. The node now makes that comparison for each provider before it adds them up,
in `provider_chores_unattended`. `TestABusyProviderHidesNoUnattendedChores` and `test/console/alerts_test.yml` show it. The fix costs one series for each provider.
