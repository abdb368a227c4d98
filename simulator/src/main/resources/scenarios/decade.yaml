# Ten simulated years of an agency with 100 tablets, 30,000 members and 750 visits a day.
cluster: {startOptions: [--heap-mib=1024, --memory-budget-mib=256]}
aging: {dayCount: 3650}
