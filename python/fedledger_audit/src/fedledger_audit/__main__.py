import sys

from fedledger_audit.cli import main

sys.exit(main())
